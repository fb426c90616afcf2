package vswitch

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// OrdinaryTTL is the outer TTL of a packet without a compact mark.
	OrdinaryTTL = 64
	// maxRouterCount is the most routers of the underlay between two switches.
	maxRouterCount = 5
)

// wireMark is the mark of a packet on a tunnel. The zero value is none.
type wireMark struct {
	// encoded is the 16-byte mark, or nil.
	encoded   []byte
	isCompact bool
}

func (m wireMark) getState() MarkState {
	if m.encoded == nil && m.isCompact {
		return MarkCompact
	}
	if m.encoded == nil {
		return MarkAbsent
	}
	if _, err := mark.Parse(m.encoded); err != nil {
		return MarkCorrupt
	}
	return MarkIntact
}

// IsValid reports whether m is a mark of either kind that a switch accepts.
func (m MarkState) IsValid() bool { return m == MarkIntact || m == MarkCompact }

// getReceivedMark returns the mark with which j came from a tunnel.
func (j *job) getReceivedMark() wireMark {
	return wireMark{encoded: j.receivedMark, isCompact: j.receivedMark == nil && mark.IsCompactTTL(j.outerTTL)}
}

// chooseMark returns the 16-byte mark if j has one and it fits, and otherwise the compact mark if the agent allows it.
// canSend is false for a probe that would leave without its mark.
func (j *job) chooseMark() (chosen wireMark, canSend bool) {
	overhead := packet.GetMarkOverhead(j.nextHop.Link)
	hasSpace := overhead != 0 && j.frame.Size()+overhead <= j.nextHop.MTU
	// Without an agent, at the last hop index and after a compact arrival, encoded is empty.
	switch encoded := j.appendNextMark(j.sentMark[:0]); {
	case len(encoded) != 0 && hasSpace:
		if j.swapIDs {
			swapIDs(encoded)
		}
		return wireMark{encoded: encoded}, true
	case j.isProbe():
		return wireMark{}, hasSpace && j.inputMark != MarkIntact
	default:
		return wireMark{isCompact: (len(encoded) != 0 || j.isCompact()) && j.reserveCompactMark()}, true
	}
}

// applyMarkFaults returns sent after the faults of the hop or of the link. It changes sent.encoded in place.
func (s *Switch) applyMarkFaults(j *job, sent wireMark, onLink bool) wireMark {
	if sent.encoded == nil && !sent.isCompact || s.drawFault(j, faultPoint{kind: FaultStripMark, onLink: onLink}) != nil {
		return wireMark{}
	}
	if sent.isCompact {
		return wireMark{isCompact: s.drawFault(j, faultPoint{kind: FaultResetTTL, onLink: onLink}) == nil}
	}
	if s.drawFault(j, faultPoint{kind: FaultSwapID, onLink: onLink}) != nil {
		swapIDs(sent.encoded)
	}
	if fault := s.drawFault(j, faultPoint{kind: FaultCorruptMark, onLink: onLink}); fault != nil {
		bitIndex := fault.drawNumber(j) % (8 * mark.Size)
		sent.encoded[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
	return sent
}

// passLink returns the mark with which a packet that was sent with sent reaches the next switch. buffer takes a copy of the 16-byte mark.
func (s *Switch) passLink(j *job, sent wireMark, buffer *[mark.Size]byte) wireMark {
	if sent.encoded != nil {
		sent.encoded = append(buffer[:0], sent.encoded...)
	}
	received := s.applyMarkFaults(j, sent, true)
	received.isCompact = s.drawFault(j, faultPoint{kind: FaultFalseMark, onLink: true}) != nil || received.isCompact
	return received
}

// computeOuterTTL returns the TTL with which a packet with received reaches the switch receiver.
func (s *Switch) computeOuterTTL(received wireMark, receiver string) uint8 {
	if !received.isCompact {
		return OrdinaryTTL
	}
	return mark.CompactTTL - uint8(hashString(s.salt, receiver)%(maxRouterCount+1))
}

func swapIDs(encodedMark []byte) {
	slices.Reverse(encodedMark[mark.PacketIDOffset:][:mark.PacketIDSize])
	slices.Reverse(encodedMark[mark.TagOffset:][:mark.TagSize])
}
