package hooks

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// A packet that leaves without the 16-byte mark gets the compact one, which is its outer TTL. Its fingerprint identifies it
// on the link.

const (
	// maxRouterCount is the number of routers that a compact mark survives.
	maxRouterCount = mark.CompactTTL - mark.MinCompactTTL
	// compactVisitFlags is the first byte of the Event.Mark of a compact arrival, and of no valid mark. The tag field is 0, and
	// the checksum field numbers the visit.
	compactVisitFlags = 0x01
	// A peer may send one compact mark in each compactArrivalInterval, with bursts of compactArrivalBurst.
	compactArrivalInterval, compactArrivalBurst = 100 * time.Microsecond, 200 * time.Millisecond
	// These are the values of compactKey.Side: the packet as it came from a port, and as it leaves to a tunnel.
	portSide, tunnelSide = 0, 1
)

// compactKey identifies the packets that a receiver cannot tell apart.
type compactKey struct {
	Side, PacketHash uint64
}

// compactKeyUse reserves a compactKey for the packets with one owner, until ExpiryTime.
type compactKeyUse struct {
	ExpiryTime, Owner uint64
}

// IsCompactVisit reports whether the packet of e arrived with a compact mark, so that e.Mark only identifies its visit.
func (e *Event) IsCompactVisit() bool { return e.Mark[0] == compactVisitFlags && e.SocketMark != 0 }

// CanCarryCompactMarks reports whether a tunnel whose packets have the outer TTL lifetime can carry compact marks. Its
// unmarked packets must pass every router that a marked one passes, and must not arrive with the TTL of a marked one.
func CanCarryCompactMarks(lifetime uint8) bool {
	return lifetime > maxRouterCount && (lifetime < mark.MinCompactTTL || lifetime > mark.CompactTTL+maxRouterCount)
}

func isInRange(value bpf.Memory, first, last int) bpf.Condition {
	return value.Plus(-first).IsBelow(bpf.Constant(last - first + 1))
}

// isCompactLifetime is mark.IsCompactTTL.
func isCompactLifetime(lifetime bpf.Memory) bpf.Condition {
	return isInRange(lifetime, mark.MinCompactTTL, mark.CompactTTL)
}

// mayArriveAsCompact reports whether the receiver may take the sent packet of event for one with a compact mark.
func mayArriveAsCompact(event bpf.Memory) bpf.Condition {
	return isInRange(event.Field("OuterLifetime"), mark.MinCompactTTL, mark.CompactTTL+maxRouterCount)
}

// setOuterLifetime replaces the outer TTL of the tunnel packet of event, which p has parsed, with a single write.
func (a assembler) setOuterLifetime(p *parser, event bpf.Memory, lifetime bpf.Value) {
	const hopLimitOffset, ttlOffset = 7, 8
	type ttlWord struct {
		Lifetime, Protocol uint8
		Checksum           uint16
	}
	headerOffset := event.Field("OuterHeaderOffset")
	a.Block(func(bpf.Label) {
		word := bpf.Declare[ttlWord](a.Builder)
		store := func(offset int, source bpf.Memory) {
			a.Run(asm.FnSkbStoreBytes, bpf.Context(), headerOffset.Plus(offset), source.Address(), bpf.Constant(source.Size()), bpf.Constant(unix.BPF_F_RECOMPUTE_CSUM))
		}
		a.IfElse(event.Field("OuterVersion").Is(4), func() {
			p.read(word, headerOffset.Plus(ttlOffset))
			// This is equation 3 of RFC 1624.
			allBits := bpf.Constant(math.MaxUint16)
			sum := a.Save(word.Field("Checksum").BigEndian().Xor(allBits).Add(word.Field("Lifetime").ShiftLeft(8).Xor(allBits)).Add(lifetime.Mask(math.MaxUint8).ShiftLeft(8)))
			for range 2 {
				a.Set(sum, sum.Mask(math.MaxUint16).Add(sum.ShiftRight(16)))
			}
			a.Set(word.Field("Lifetime"), lifetime)
			a.SetBigEndian(word.Field("Checksum"), sum.Xor(allBits))
			store(ttlOffset, word)
		}, func() {
			a.Set(word.Field("Lifetime"), lifetime)
			store(hopLimitOffset, word.Field("Lifetime"))
		})
	})
}

// hashPacket returns the compactKey.PacketHash of event. Fingerprints alone would collide on a busy gateway.
func (a assembler) hashPacket(event bpf.Memory) bpf.Memory {
	state := mixWord(getScope(event).ShiftLeft(32).Or(event.Field("Fingerprint")), event.Field("Lifetime"))
	return a.Save(mixBytes(state, event.Field("Source"), event.Field("Destination")))
}

func (a assembler) makeCompactKey(side int, packetHash bpf.Operand) bpf.Memory {
	key := bpf.Declare[compactKey](a.Builder)
	a.Set(key.Field("Side"), bpf.Constant(side))
	a.Set(key.Field("PacketHash"), packetHash)
	return key
}

// requireFreeKey jumps to taken if key is reserved for another owner at the time of event.
func (a assembler) requireFreeKey(event, key bpf.Memory, owner bpf.Operand, taken bpf.Label) {
	a.Block(func(free bpf.Label) {
		use := bpf.Lookup[compactKeyUse](a.Builder, a.tables.compactKeys, key, free)
		a.JumpIf(taken, bpf.All(use.Field("Owner").DiffersFrom(owner), use.Field("ExpiryTime").IsAbove(event.Field("Time"))))
	})
}

// findOwner returns the owner of the tunnel key of event, which has the slot found. The key of a fragment belongs to one packet,
// because the fragments of two equal ones could be combined.
func (a assembler) findOwner(event, found bpf.Memory) bpf.Memory {
	owner := a.Save(found.Field("Owner").Value)
	a.If(event.Field("FragmentOffset").Or(event.Field("FragmentLength")).IsNot(0), func() { a.Set(owner, mixBytes(owner.Value, found.Field("Mark"))) })
	return owner
}

// reserveCompactKey reserves key for owner and the packet of event. It jumps to refused if another owner has
// the key, or the table is full. The reservation covers the packet's time in a qdisc, and confirmCompactMark shortens it.
func (a assembler) reserveCompactKey(event, key, owner bpf.Memory, refused bpf.Label) {
	a.Block(func(reserved bpf.Label) {
		use := bpf.Declare[compactKeyUse](a.Builder)
		a.Set(use.Field("ExpiryTime"), event.Field("Time").Add(bpf.Constant(QueueTimeout+mark.CompactKeyLifetime)))
		a.Set(use.Field("Owner"), owner)
		isStored := func(flags ebpf.MapUpdateFlags) bpf.Condition {
			return a.Call(asm.FnMapUpdateElem, bpf.Map(a.tables.compactKeys), key.Address(), use.Address(), bpf.Constant(uint64(flags))).Is(0)
		}
		// Of two owners that find a key free at once, only one adds it.
		a.JumpIf(reserved, isStored(ebpf.UpdateNoExist))
		a.requireFreeKey(event, key, use.Field("Owner"), refused)
		a.JumpIf(refused, bpf.Not(isStored(ebpf.UpdateExist)))
	})
}

// sendCompactMark gives the compact mark to the tunnel packet of event, which p has parsed and which has the slot found, if
// that is possible. A TCP buffer gets the outer TTL that selects its marked segment.
func (a assembler) sendCompactMark(p *parser, event, found bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, event.Field("OrdinaryLifetime").Is(0), bpf.Not(event.Field("OuterLifetime").IsAbove(bpf.Constant(maxRouterCount))), mayArriveAsCompact(event))
		lifetime := a.Save(bpf.Constant(mark.CompactTTL))
		a.If(isOffloaded(event), func() {
			a.JumpIf(end, bpf.Not(isTCPBuffer(event)))
			a.noteBufferLayout(p, event, found)
			firstSequence := bpf.Declare[uint32](a.Builder)
			p.read(firstSequence, p.offset.Plus(tcpSequenceOffset))
			a.findBufferLifetime(event, firstSequence.BigEndian(), lifetime, end)
		})
		a.hideFromVerifier(lifetime)
		a.Block(func(bpf.Label) {
			a.JumpIf(end, isFilteredLifetime(bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), end), lifetime))
		})
		a.setFingerprint(p, event)
		a.advanceFingerprint(event)
		a.JumpIf(end, event.Field("Fingerprint").Is(0))
		a.Block(func(bpf.Label) {
			a.reserveCompactKey(event, a.makeCompactKey(tunnelSide, a.hashPacket(event)), a.findOwner(event, found), end)
		})
		a.setOuterLifetime(p, event, lifetime.Value)
		a.JumpIf(end, found.Field("PortPacketHash").Is(0))
		a.reserveCompactKey(event, a.makeCompactKey(portSide, found.Field("PortPacketHash")), found.Field("Owner"), end)
	})
}

// requireFreePortKey jumps to taken if a packet from a port that equals that of event has lately left with the compact mark of
// another trace than that of the sampler chosen. This one would probably have to leave without.
func (a assembler) requireFreePortKey(event, chosen bpf.Memory, taken bpf.Label) {
	a.Block(func(bpf.Label) {
		a.requireFreeKey(event, a.makeCompactKey(portSide, a.hashPacket(event)), getTagOwner(chosen.Field("TagField")), taken)
	})
}

// getTagOwner returns the slot.Owner for the tag field of a mark.
func getTagOwner(tagField bpf.Memory) bpf.Value {
	return bpf.As[uint32](tagField, 0).ShiftLeft(32).Or(bpf.As[uint32](tagField, 4))
}

// confirmCompactMark sets the HasCompactMark of event, which has the slot found and is on its way to a driver, if sendCompactMark has marked it.
func (a assembler) confirmCompactMark(event, found bpf.Memory) {
	a.Block(func(end bpf.Label) {
		lifetime := event.Field("OuterLifetime")
		a.JumpIf(end, bpf.All(lifetime.IsNot(mark.CompactTTL), bpf.Any(found.Field("TCPHeaderOffset").Is(0), bpf.All(lifetime.IsNot(boundaryLifetime), lifetime.IsNot(pushLifetime)))))
		bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), end)
		owner := a.findOwner(event, found)
		use := bpf.Lookup[compactKeyUse](a.Builder, a.tables.compactKeys, a.makeCompactKey(tunnelSide, a.hashPacket(event)), end)
		a.JumpIf(end, use.Field("Owner").DiffersFrom(owner))
		a.Set(use.Field("ExpiryTime"), event.Field("Time").Add(bpf.Constant(mark.CompactKeyLifetime)))
		a.Set(event.Field("HasCompactMark"), bpf.Constant(1))
	})
}

// hasCompactLifetime reports whether the arriving tunnel packet of event has a compact mark.
func hasCompactLifetime(event bpf.Memory) bpf.Condition {
	return bpf.All(isCompactLifetime(event.Field("OuterLifetime")), event.Field("OrdinaryLifetime").IsNot(0))
}

// followCompactArrival reports the packet of event, which has a compact mark, and opens its slot. It jumps to reported if the agent
// will get that event.
func (a assembler) followCompactArrival(event bpf.Memory, reported bpf.Label) {
	a.Block(func(end bpf.Label) {
		a.Block(func(unfollowed bpf.Label) {
			a.Block(func(bpf.Label) {
				nextTime, now := bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), unfollowed).Field("NextCompactTime"), event.Field("Time")
				// Receive offload may have joined consecutive marked segments, which one slot cannot follow.
				a.JumpIf(unfollowed, nextTime.IsAbove(now.Add(bpf.Constant(compactArrivalBurst))), event.Field("Fingerprint").Is(0), hasMergedMarks(event))
				a.If(nextTime.IsBelow(now), func() { a.Set(nextTime, now) })
				a.Set(nextTime, nextTime.Add(bpf.Constant(compactArrivalInterval)))
			})
			visit := bpf.As[encodedMark](event.Field("Mark"), 0)
			a.Clear(event.Field("Mark"))
			a.Set(visit.Field("Flags"), bpf.Constant(compactVisitFlags))
			a.Set(visit.Field("HopIndex"), bpf.Constant(mark.MaxHopIndex))
			a.Block(func(bpf.Label) {
				senderHash := a.Save(bpf.Lookup[peer](a.Builder, a.tables.peers, event.Field("Peer"), unfollowed).Field("SwitchHash").Value)
				a.Set(visit.Field("Checksum"), a.FetchAndAdd(a.getGlobal("CompactVisitCount"), bpf.Constant(1)))
				opened := a.findFreeSlot(event, unfollowed)
				a.openSlot(event, opened)
				a.Set(opened.Field("Owner"), a.hashPacket(event).Xor(senderHash))
				a.addPendingSegment(event, opened)
			})
			a.Set(event.Field("HasCompactMark"), bpf.Constant(1))
			a.countMarkedArrival(event)
			a.tryReportEvent(event, Arrived, reported)
			a.Jump(end)
		})
		a.countFlow(event)
		a.AddAtomically(a.getGlobal("UnfollowedCompactCount"), bpf.Constant(1))
	})
}

// countUnseenCompactMark counts a packet from a tunnel interface whose outer header still has a compact mark, as it does if it
// came by an interface that is no Underlay. optionsSize is that of its Geneve options. The removed headers precede the packet.
func (a assembler) countUnseenCompactMark(optionsSize bpf.Value) {
	type outerHeaders struct {
		IPv6 ipv6Header
		UDP  transportHeader
	}
	a.Block(func(end bpf.Label) {
		headers := bpf.Declare[outerHeaders](a.Builder)
		a.Run(asm.FnProbeReadKernel, headers.Address(), bpf.Constant(headers.Size()),
			readKernel[uint64](a, bpf.Context(), a.kernel.data).Subtract(optionsSize).Plus(-tunnelHeaderSize-headers.Size()))
		ipv4, ipv6 := bpf.As[ipv4Header](headers, ipv6HeaderSize-ipv4HeaderSize), headers.Field("IPv6")
		isMarked := func(header bpf.Memory) bpf.Condition {
			return bpf.All(isMarkLifetime(header.Field("Lifetime")), header.Field("Protocol").Is(unix.IPPROTO_UDP))
		}
		lifetime := a.Save(ipv4.Field("Lifetime"))
		a.If(bpf.Not(bpf.All(isMarked(ipv4), ipv4.Field("VersionAndSize").Is(plainIPv4))), func() {
			a.JumpIf(end, bpf.Not(isMarked(ipv6)), ipv6.Field("VersionAndClass").BigEndian().ShiftRight(12).IsNot(6))
			a.Set(lifetime, ipv6.Field("Lifetime"))
		})
		ordinaryLifetime := a.Save(getTunnelPort(a.getGlobals(), headers.Field("UDP").Field("DestinationPort").BigEndian()).Field("OrdinaryLifetime"))
		a.JumpIf(end, ordinaryLifetime.Is(0))
		a.If(bpf.Not(isCompactLifetime(lifetime)), func() {
			a.JumpIf(end, bpf.Not(canCarryBufferMarks(ordinaryLifetime)))
			a.Block(func(unknown bpf.Label) {
				a.peekAtIP(a.peekInPlace, bpf.Constant(0), portsSize, unknown, func(header, _ bpf.Memory) { a.JumpIf(end, header.Field("Protocol").IsNot(unix.IPPROTO_TCP)) })
			})
		})
		a.AddAtomically(a.getGlobal("UnfollowedCompactCount"), bpf.Constant(1))
	})
}

// CountUnfollowedCompactMarks returns the number of times that a packet with a compact mark has had no event Arrived: from an
// address that is no peer, beyond its peer's rate, without a free slot, or by an interface that is no Underlay.
func (h *Hooks) CountUnfollowedCompactMarks() uint64 {
	return atomic.LoadUint64(&h.tables.shared.UnfollowedCompactCount)
}

// DeleteExpiredCompactKeys deletes the reservations that have ended before now, which is on CLOCK_MONOTONIC.
// It is not safe for concurrent use with itself.
func (h *Hooks) DeleteExpiredCompactKeys(now time.Duration) error {
	const batchSize = 1 << 10
	var cursor ebpf.MapBatchCursor
	keys, uses := make([]compactKey, batchSize), make([]compactKeyUse, batchSize)
	for {
		count, readError := h.tables.compactKeys.BatchLookup(&cursor, keys, uses, nil)
		for index, use := range uses[:count] {
			if time.Duration(use.ExpiryTime) > now {
				continue
			}
			if err := h.tables.compactKeys.Delete(&keys[index]); err != nil {
				return fmt.Errorf("delete the key of a compact mark: %w", err)
			}
		}
		if errors.Is(readError, ebpf.ErrKeyNotExist) {
			return nil
		} else if readError != nil {
			return fmt.Errorf("read the keys of compact marks: %w", readError)
		}
	}
}
