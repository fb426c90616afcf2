package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
)

// truth is the ledger of one trace, arranged by packet.
type truth struct {
	hops []*hopTruth
	// packets is indexed by packet ID.
	packets []packetTruth
	// firstMarkTime and lastMarkTime are 0 if no packet was marked.
	firstMarkTime, lastMarkTime ledger.Time
}

type packetTruth struct {
	// events are ordered by hop index, then by time.
	events []event
	// mark is the first Marked event, or nil for an ID that was not used.
	mark *event
}

type event struct {
	*ledger.Detail
	hop  *hopTruth
	time ledger.Time
}

func buildTruth(index *history.Index, tag mark.Tag) *truth {
	t := &truth{}
	var eventCounts []int
	totalCount := 0
	for _, hop := range index.ListHops(tag) {
		t.hops = append(t.hops, newHopTruth(index, hop))
		totalCount += len(hop.Events)
		for _, entry := range hop.Events {
			if missingCount := int(entry.PacketID) + 1 - len(eventCounts); missingCount > 0 {
				eventCounts = append(eventCounts, make([]int, missingCount)...)
			}
			eventCounts[entry.PacketID]++
		}
	}
	t.packets = make([]packetTruth, len(eventCounts))
	storage := make([]event, totalCount)
	for packetID, count := range eventCounts {
		t.packets[packetID].events, storage = storage[:0:count], storage[count:]
	}
	for _, hop := range t.hops {
		for _, entry := range hop.Events {
			packet := &t.packets[entry.PacketID]
			packet.events = append(packet.events, event{Detail: &hop.Details[entry.DetailIndex], hop: hop, time: entry.Time})
		}
	}
	for packetID := range t.packets {
		packet := &t.packets[packetID]
		slices.SortStableFunc(packet.events, func(left, right event) int {
			return cmp.Or(cmp.Compare(left.HopIndex, right.HopIndex), cmp.Compare(left.time, right.time))
		})
		if packet.mark = packet.find(func(e *event) bool { return e.Action == ledger.Marked }); packet.mark != nil {
			t.firstMarkTime = min(cmp.Or(t.firstMarkTime, packet.mark.time), packet.mark.time)
			t.lastMarkTime = max(t.lastMarkTime, packet.mark.time)
		}
	}
	return t
}

// getHop returns the ledger of switchID, which is empty if the switch had no part in the trace.
func (c *traceCheck) getHop(switchID string) *hopTruth {
	for _, hop := range c.hops {
		if hop.SwitchID == switchID {
			return hop
		}
	}
	return newHopTruth(c.index, &ledger.Hop{SwitchID: switchID})
}

// getPacket returns the packet with packetID if it was marked in the direction, or nil.
func (t *truth) getPacket(packetID int, reply bool) *packetTruth {
	if packetID >= len(t.packets) || t.packets[packetID].mark == nil || t.packets[packetID].mark.Reply != reply {
		return nil
	}
	return &t.packets[packetID]
}

// countPackets returns the number of packets of the direction for which isMatch holds.
func (t *truth) countPackets(reply bool, isMatch func(*packetTruth) bool) int {
	count := 0
	for packetID := range t.packets {
		if packet := t.getPacket(packetID, reply); packet != nil && isMatch(packet) {
			count++
		}
	}
	return count
}

func (t *truth) countMarks(reply bool) int {
	return t.countPackets(reply, func(*packetTruth) bool { return true })
}

// find returns the first event for which isMatch holds, or nil.
func (p *packetTruth) find(isMatch func(*event) bool) *event {
	for index := range p.events {
		if isMatch(&p.events[index]) {
			return &p.events[index]
		}
	}
	return nil
}

func (p *packetTruth) has(isMatch func(*event) bool) bool { return p.find(isMatch) != nil }

func (e *event) isArrival() bool { return e.Action == ledger.Marked || e.Action == ledger.Arrived }

// isAtSameVisit reports whether e and other are at one switch and one hop index.
func (e *event) isAtSameVisit(other *event) bool {
	return e.hop == other.hop && e.HopIndex == other.HopIndex
}

// receives reports whether e is at the far end of the link on which the fragment of sent left.
func (e *event) receives(sent *event) bool {
	return int(e.HopIndex) == int(sent.HopIndex)+1 && e.hop.SwitchID == sent.getReceiver() && e.Peer == sent.hop.SwitchID && e.hasSameFragment(sent)
}

// hasPeer reports whether e names switchID, or is a Sent event whose address switchID had taken over.
func (e *event) hasPeer(switchID string) bool {
	return e.Peer == switchID || e.getReceiver() == switchID
}

// getReceiver returns the switch at which the link of a Sent event ends.
func (e *event) getReceiver() string { return cmp.Or(e.Receiver, e.Peer) }

func (e *event) hasSameFragment(other *event) bool {
	return e.FragmentOffset == other.FragmentOffset && e.FragmentLength == other.FragmentLength
}

// isDelivered reports whether every byte of the packet left through a port, in events for which isCounted holds.
func (p *packetTruth) isDelivered(isCounted func(*event) bool) bool {
	coveredEnd := 0
	for coveredEnd != math.MaxInt {
		next := p.find(func(e *event) bool {
			return e.Action == ledger.Delivered && int(e.FragmentOffset) <= coveredEnd && e.getFragmentEnd() > coveredEnd && isCounted(e)
		})
		if next == nil {
			return false
		}
		coveredEnd = next.getFragmentEnd()
	}
	return true
}

func (p *packetTruth) isEverDelivered() bool { return p.isDelivered(func(*event) bool { return true }) }

func (e *event) getFragmentEnd() int {
	if e.FragmentLength == 0 {
		return math.MaxInt
	}
	return int(e.FragmentOffset) + int(e.FragmentLength)
}

// isLostOnLink reports whether the link or the receiver's NIC lost a copy of what the event sent.
func (p *packetTruth) isLostOnLink(sent *event) bool {
	if sent.Action != ledger.Sent {
		return false
	}
	missingCount := 0
	for index := range p.events {
		switch other := &p.events[index]; {
		case other.isAtSameVisit(sent) && other.Peer == sent.Peer && other.hasSameFragment(sent):
			if other.Action == ledger.LostOutbound {
				return true
			}
			if other.Action == ledger.Sent {
				missingCount++
			}
		case other.receives(sent):
			if other.Action == ledger.LostInbound {
				return true
			}
			if other.Action == ledger.Arrived {
				missingCount--
			}
		}
	}
	return missingCount > 0
}

// isLostAt reports whether a copy or a fragment was lost inside switchID, or on the link to it if previousID is set.
func (p *packetTruth) isLostAt(switchID, previousID string) bool {
	return p.has(func(e *event) bool {
		if previousID == "" {
			return e.Action == ledger.Dropped && e.hop.SwitchID == switchID
		}
		return e.hop.SwitchID == previousID && e.hasPeer(switchID) && p.isLostOnLink(e)
	})
}

// isLostUnmarkedOnSameLink reports whether p came back to the link of sent without its mark, in a loop, and was lost there.
func (p *packetTruth) isLostUnmarkedOnSameLink(sent *event) bool {
	return p.has(func(later *event) bool {
		return later.MarkMissing && later.hop == sent.hop && later.Peer == sent.Peer && p.isLostOnLink(later)
	})
}
