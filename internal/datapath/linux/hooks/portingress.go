package hooks

import (
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// datagramLifetime is how long the later fragments of a marked datagram take its mark. An IPv4 identification recurs
// after 65,536 datagrams.
const datagramLifetime = 100 * time.Millisecond

// noTime is later than any time.
const noTime = -1

// buildPortIngress is the program for packets from a VM or from outside the cloud. It matches, marks and counts them.
func (a assembler) buildPortIngress() {
	a.clearForeignSlot()
	a.Block(func(done bpf.Label) {
		a.skipUntracedFrame(a.peekInPlace, bpf.Constant(0), bpf.SocketBuffer("InterfaceIndex").Value, done)
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		p.parseFrame(event)
		a.countPackets(p, event, bpf.Context(), bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"))
		a.Set(event.Field("PortIndex"), bpf.SocketBuffer("InterfaceIndex"))
		a.Set(event.Field("InterfaceIndex"), event.Field("PortIndex"))
		a.If(event.Field("FragmentOffset").IsNot(0), func() {
			a.markLaterFragment(event, done)
			a.Jump(done)
		})
		a.Block(func(unmarked bpf.Label) {
			a.JumpIf(unmarked, a.getGlobal("SamplerCount").Is(0))
			a.hideFromVerifier(event)
			a.markPacket(p, event, a.chooseSampler(event, unmarked), unmarked)
			a.Jump(done)
		})
		a.countFlow(event)
	})
	a.Return(bpf.Continue)
}

// chooseSampler counts the packet for each sampler that matches it. It returns the sampler whose offer has been due
// longest, or jumps to none.
func (a assembler) chooseSampler(event bpf.Memory, none bpf.Label) bpf.Memory {
	matches := a.listMatches(event, none)
	chosenIndex, chosenTime := matches.Field("ChosenIndex"), matches.Field("ChosenTime")
	a.Set(chosenTime, bpf.Constant(noTime))
	// Each branch in the loop multiplies the verifier's work.
	isUnmarkable := a.Save(bpf.Constant(0))
	a.If(bpf.Any(bpf.All(isOffloaded(event), bpf.Not(hasMarkableSegment(event))), a.isFollowed(a.getSocketMark())), func() { a.Set(isUnmarkable, bpf.Constant(1)) })
	a.hideFromVerifier(isUnmarkable)
	a.Repeat(maxMatchCount, func(position bpf.Value, end bpf.Label) {
		a.JumpIf(end, position.Equals(matches.Field("Count")))
		a.Block(func(next bpf.Label) {
			index := matches.Field("SamplerIndexes").Element(position)
			matched := bpf.LookupNumber[sampler](a.Builder, a.tables.samplers, index, next)
			a.JumpIf(next, bpf.Not(passesFilter(event, matched)))
			a.requireRequest(event, matched, next)
			a.AddAtomically(matched.Field("MatchedCount"), event.Field("SegmentCount"))
			// The segments of a buffer differ in their TCP flags.
			a.If(isUnmarkable.Or(event.Field("BufferPayloadSize").Multiply(matched.Field("TCPFlagMask"))).IsNot(0), func() {
				a.AddAtomically(matched.Field("UnmarkableCount"), event.Field("SegmentCount"))
				a.Jump(next)
			})
			a.requireDueOffer(event, matched, next)
			a.JumpIf(next, matched.Field("StartTime").IsAbove(chosenTime))
			a.Set(chosenIndex, index)
			a.Set(chosenTime, matched.Field("StartTime"))
		})
	})
	a.JumpIf(none, chosenTime.Is(noTime))
	return bpf.LookupNumber[sampler](a.Builder, a.tables.samplers, chosenIndex, none)
}

// listMatches returns the matchList of the samplers whose selectors match, or jumps to none. Visiting each bucket's
// samplers in a nested loop was rejected: the verifier of Linux 6.12 walks every combination of the two indexes.
func (a assembler) listMatches(event bpf.Memory, none bpf.Label) bpf.Memory {
	shapes := bpf.LookupNumber[portShapes](a.Builder, a.tables.shapes, event.Field("PortIndex"), none)
	matches := bpf.LookupNumber[matchList](a.Builder, a.tables.matches, bpf.Constant(0), none)
	count := matches.Field("Count")
	a.Clear(count)
	a.Repeat(maxShapeCount, func(shapeIndex bpf.Value, end bpf.Label) {
		a.JumpIf(end, shapeIndex.Equals(shapes.Field("Count")))
		a.Block(func(next bpf.Label) {
			key := bpf.Declare[bucketKey](a.Builder)
			a.Copy(key.Field("Mask"), shapes.Field("Masks").Element(shapeIndex))
			a.JumpIf(next, omitsLinkTraffic(event, key.Field("Mask")))
			a.setMaskedTuple(key, event, key.Field("Mask"))
			a.Set(key.Field("PortIndex"), event.Field("PortIndex"))
			found := bpf.Lookup[bucket](a.Builder, a.tables.buckets, key, next)
			a.Copy(bpf.As[[maxBucketCount]uint32](matches.Field("SamplerIndexes").Element(count), 0), found.Field("SamplerIndexes"))
			a.Set(count, count.Add(found.Field("Count")))
		})
	})
	return matches
}

// omitsLinkTraffic is true if the selectors with mask leave out the packet of event. See flow.Selector.OmitsLinkTraffic.
func omitsLinkTraffic(event, mask bpf.Memory) bpf.Condition {
	getByte := func(tuple bpf.Memory, offset int) bpf.Memory {
		return bpf.As[uint8](tuple.Field("Destination"), offset)
	}
	return bpf.All(mask.Field("Protocol").Is(0), bpf.Any(
		bpf.All(event.Field("Version").Is(4), getByte(mask, addressWordOffset).Is(0), isGroupPacket(event)),
		bpf.All(event.Field("Version").Is(6), getByte(mask, 0).Is(0), getByte(event, 0).Mask(0xFE).Is(0xFE))))
}

func passesFilter(event, matched bpf.Memory) bpf.Condition {
	flagMask, size := matched.Field("TCPFlagMask"), event.Field("Size")
	hasFlags := bpf.All(event.Field("Protocol").Is(unix.IPPROTO_TCP), event.Field("TCPFlags").And(flagMask).Equals(matched.Field("TCPFlags")))
	echoIdentifier := matched.Field("EchoIdentifier")
	hasIdentifier := bpf.Any(echoIdentifier.Is(0), event.Field("EchoIdentifier").Equals(echoIdentifier))
	return bpf.All(bpf.Any(flagMask.Is(0), hasFlags), hasIdentifier, bpf.Not(size.IsBelow(matched.Field("MinSize"))), bpf.Not(size.IsAbove(matched.Field("MaxSize"))))
}

// requireDueOffer jumps to notDue unless matched has an offer for this packet.
func (a assembler) requireDueOffer(event, matched bpf.Memory, notDue bpf.Label) {
	a.JumpIf(notDue, matched.Field("Offer").Is(0))
	a.setTime(event)
	a.JumpIf(notDue, event.Field("Time").IsBelow(matched.Field("StartTime")))
	a.If(event.Field("Time").IsBelow(matched.Field("SkipEndTime")), func() {
		segmentCount := event.Field("SegmentCount")
		a.JumpIf(notDue, bpf.Not(a.FetchAndAdd(matched.Field("SkippedCount"), segmentCount).Add(segmentCount).IsAbove(matched.Field("SkipCount"))))
	})
}

// markPacket takes the offer of chosen, or jumps to unmarked. The event's space is reserved first, so the agent learns
// of every offer that is taken.
func (a assembler) markPacket(p *parser, event, chosen bpf.Memory, unmarked bpf.Label) {
	a.requireDistanceFromMark(event, unmarked)
	a.setFingerprint(p, event)
	a.hideFromVerifier(event)
	slotPointer, reserved := bpf.Declare[uint64](a.Builder), bpf.Declare[uint64](a.Builder)
	a.Block(func(markable bpf.Label) {
		a.Block(func(unmarkable bpf.Label) {
			a.chooseSegment(event, chosen, unmarkable)
			a.requireFreePortKey(event, chosen, unmarkable)
			a.Set(slotPointer, a.findFreeSlot(event, unmarkable).Address())
			a.Set(reserved, a.Call(asm.FnRingbufReserve, bpf.Map(a.tables.events), bpf.Constant(event.Size()), bpf.Constant(0)))
			a.JumpIf(markable, reserved.IsNot(0))
		})
		a.AddAtomically(chosen.Field("UnmarkableCount"), event.Field("SegmentCount"))
		a.Jump(unmarked)
	})
	offer, encoded := a.Exchange(chosen.Field("Offer"), bpf.Constant(0)), event.Field("Mark")
	a.If(offer.Is(0), func() {
		a.Run(asm.FnRingbufDiscard, reserved, bpf.Constant(0))
		a.Jump(unmarked)
	})
	a.Set(bpf.As[uint32](encoded, 0), offer)
	a.Copy(bpf.As[[mark.TagSize]byte](encoded, mark.TagOffset), chosen.Field("TagField"))
	a.setChecksum(encoded)
	// The offer may be newer than the time that chooseSampler read.
	a.setTime(event)
	a.openSlot(event, bpf.At[slot](slotPointer, 0))
	a.Block(func(bpf.Label) { a.Set(bpf.At[slot](slotPointer, 0).Field("PortPacketHash"), a.hashPacket(event)) })
	a.startFlowCounter(event)
	a.countFlow(event)
	a.noteMarkedPacket(event)
	a.Set(event.Field("Kind"), bpf.Constant(Marked))
	a.Copy(bpf.At[Event](reserved, 0), event)
	a.Run(asm.FnRingbufSubmit, reserved, bpf.Constant(0))
	a.If(event.Field("FragmentLength").IsNot(0), func() {
		datagram := bpf.Declare[markedDatagram](a.Builder)
		a.Copy(datagram.Field("Mark"), encoded)
		a.Set(datagram.Field("ExpiryTime"), event.Field("Time").Plus(int(datagramLifetime)))
		a.Run(asm.FnMapUpdateElem, bpf.Map(a.tables.datagrams), a.makeDatagramKey(event).Address(), datagram.Address(), bpf.Constant(uint64(ebpf.UpdateAny)))
	})
}

func (a assembler) makeDatagramKey(event bpf.Memory) bpf.Memory {
	key := bpf.DeclareZero[datagramKey](a.Builder)
	for _, name := range []string{"Source", "Destination", "PortIndex", "Identification", "Protocol"} {
		a.Copy(key.Field(name), event.Field(name))
	}
	return key
}

// markLaterFragment gives the packet the mark of its datagram's first fragment, or jumps to unmarked.
func (a assembler) markLaterFragment(event bpf.Memory, unmarked bpf.Label) {
	datagram := bpf.Lookup[markedDatagram](a.Builder, a.tables.datagrams, a.makeDatagramKey(event), unmarked)
	a.setTime(event)
	a.JumpIf(unmarked, event.Field("Time").IsAbove(datagram.Field("ExpiryTime")))
	a.Copy(event.Field("Mark"), datagram.Field("Mark"))
	// Without a slot the fragment has no further event, and its visit becomes a gap.
	a.Block(func(unfollowed bpf.Label) { a.openSlot(event, a.findFreeSlot(event, unfollowed)) })
	a.reportEvent(event, Marked)
}
