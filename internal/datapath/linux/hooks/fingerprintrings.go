package hooks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// All scopes share two rings of the fingerprints of unmarked tunnel packets. A link writes to lowRateRing at up to one entry
// per lowRateInterval on each CPU, with bursts of lowRateBurst, and the rest to highRateRing. A busy link therefore overwrites
// only the entries of other busy links.
const (
	lowRateRing = iota
	highRateRing
	ringCount
)

const (
	lowRateInterval = time.Millisecond
	lowRateBurst    = time.Second
	// linkRateCount is the number of linkRates. Links whose keys are equal modulo it share one.
	linkRateCount = 1 << 10
)

// scopeKey is the packets of a network from Source to Destination, or all its packets if both are 0.
type scopeKey struct {
	Source, Destination Address
	Network             uint32
}

// linkRate is a token bucket of one CPU.
type linkRate struct {
	// NextTime is when the bucket is full again. LastTime is the Time of the last entry, and OverflowTime that of the last in highRateRing.
	NextTime, LastTime, OverflowTime uint64
}

// ringEntry is an unmarked packet, or a TCP buffer with segmentation offload. Go reads its words atomically.
type ringEntry struct {
	// Time is read after the entry's position has been taken, so each packet at an earlier position preceded it.
	Time uint64
	// Fingerprint is 0 if it is unknown. Segments has the count in its high 16 bits, and the payload size in its low ones.
	LinkKey, Fingerprint, Segments uint32
	// Stamp has the connection key in its high 16 bits, then claimedFlag, and the result of computeGeneration. It is written last.
	Stamp uint32
}

// The parts of ringEntry.Stamp.
const (
	connectionKeyShift = 16
	claimedFlag        = 1 << 15
	generationMask     = claimedFlag - 1
)

// computeGeneration tells apart the positions that share an entry of a ring with entryCount entries. That of the first is not 0.
func computeGeneration(position, entryCount uint32) uint32 {
	return (position/entryCount + 1) & generationMask
}

// ringHead is the number of positions of a ring that have been taken. It has a cache line of its own.
type ringHead struct {
	Position uint64
	_        [7]uint64
}

// requireScope jumps to uncovered unless a scope covers the tunnel packet of event.
func (a assembler) requireScope(event bpf.Memory, uncovered bpf.Label) {
	a.JumpIf(uncovered, a.getGlobal("FingerprintScopeCount").Is(0))
	a.Block(func(covered bpf.Label) {
		key := bpf.Declare[scopeKey](a.Builder)
		isListed := func() bpf.Condition {
			return a.Call(asm.FnMapLookupElem, bpf.Map(a.tables.fingerprintScopes), key.Address()).IsNot(0)
		}
		for _, name := range []string{"Source", "Destination", "Network"} {
			a.Copy(key.Field(name), event.Field(name))
		}
		a.JumpIf(covered, isListed())
		a.Clear(key.Field("Source"))
		a.Clear(key.Field("Destination"))
		a.JumpIf(uncovered, bpf.Not(isListed()))
	})
}

// appendFingerprint adds the tunnel packet of event to a ring, if a scope covers it. It must follow setFingerprint.
func (a assembler) appendFingerprint(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.requireScope(event, end)
		state := mixBytes(bpf.Constant(uint64(fingerprint.Multiplier)), event.Field("Peer"), event.Field("Source"), event.Field("Destination"))
		linkKey := a.Save(mixWord(state, event.Field("IsLeaving").ShiftLeft(32).Or(event.Field("Network"))))
		rate := bpf.LookupNumber[linkRate](a.Builder, a.tables.linkRates, linkKey.Mask(linkRateCount-1), end)
		ring, nextTime := a.Save(bpf.Constant(highRateRing)), rate.Field("NextTime")
		// The time of the previous entry spares a second reading of the clock.
		lastTime := rate.Field("LastTime")
		a.If(nextTime.IsBelow(lastTime.Add(bpf.Constant(lowRateBurst))), func() {
			a.If(nextTime.IsBelow(lastTime), func() { a.Set(nextTime, lastTime) })
			a.Set(nextTime, nextTime.Add(bpf.Constant(lowRateInterval)))
			a.Set(ring, bpf.Constant(lowRateRing))
		})
		position := a.FetchAndAdd(a.getGlobal("RingHeads").Element(ring).Field("Position"), bpf.Constant(1))
		entryCount := a.tables.ringEntries.MaxEntries() / ringCount
		entry := bpf.LookupNumber[ringEntry](a.Builder, a.tables.ringEntries, ring.Times(entryCount).Add(position.Mask(entryCount-1)), end)
		a.Set(entry.Field("Time"), a.Call(asm.FnKtimeGetNs))
		a.Set(lastTime, entry.Field("Time"))
		a.If(ring.Is(highRateRing), func() { a.Set(rate.Field("OverflowTime"), lastTime) })
		a.Set(entry.Field("LinkKey"), linkKey)
		a.Set(entry.Field("Fingerprint"), event.Field("Fingerprint"))
		a.If(event.Field("SegmentCount").IsAbove(bpf.Constant(math.MaxUint16)), func() { a.Clear(entry.Field("Fingerprint")) })
		a.Set(entry.Field("Segments"), event.Field("SegmentCount").ShiftLeft(16).Or(event.Field("Size").Subtract(event.Field("HeaderSize")).Mask(math.MaxUint16)))
		a.Set(event.Field("RingNumber"), ring.Plus(1))
		a.Set(event.Field("RingPosition"), position)
		connectionKey := event.Field("SourcePort").Add(event.Field("DestinationPort").Times(fingerprint.DestinationPortFactor)).
			Add(event.Field("Protocol").Times(fingerprint.ProtocolFactor))
		generation := event.Field("RingPosition").ShiftRight(bits.TrailingZeros32(entryCount)).Plus(1).Mask(generationMask)
		a.Exchange(entry.Field("Stamp"), connectionKey.ShiftLeft(connectionKeyShift).Or(generation))
	})
}

// ClaimFingerprint sets UnmarkedPacket.IsClaimed for the packet of arrival. A compact mark may be false, so the programs add each such packet.
func (h *Hooks) ClaimFingerprint(arrival *Event) {
	if arrival.RingNumber == 0 {
		return
	}
	entries := h.getRingEntries(int(arrival.RingNumber) - 1)
	entryCount := uint32(len(entries))
	shared := &entries[arrival.RingPosition%entryCount].Stamp
	// An entry that has been overwritten keeps its stamp.
	if stamp := atomic.LoadUint32(shared); stamp&generationMask == computeGeneration(arrival.RingPosition, entryCount) {
		atomic.CompareAndSwapUint32(shared, stamp, stamp|claimedFlag)
	}
}

func (h *Hooks) getRingEntries(ring int) []ringEntry {
	entryCount := len(h.tables.sharedRingEntries) / ringCount
	return h.tables.sharedRingEntries[ring*entryCount:][:entryCount]
}

// scopeTable has the number of FingerprintScopes that share each entry of the kernel's table.
type scopeTable struct {
	mutex      sync.Mutex // Guards userCounts, and writes to that table.
	userCounts map[scopeKey]int
}

// FingerprintScope makes the programs keep the fingerprints of some unmarked tunnel packets.
type FingerprintScope struct {
	hooks *Hooks
	keys  []scopeKey
}

// AddFingerprintScope covers the packets of network between two addresses, or all its packets if those are invalid. Sent
// packets are covered only while the tracepoints are attached.
func (h *Hooks) AddFingerprintScope(network uint32, firstAddress, secondAddress netip.Addr) (*FingerprintScope, error) {
	s, first, second := &FingerprintScope{hooks: h}, firstAddress.As16(), secondAddress.As16()
	for _, key := range []scopeKey{{first, second, network}, {second, first, network}} {
		if err := h.addScopeUse(key, 1); err != nil {
			return nil, errors.Join(fmt.Errorf("add to the table of %d fingerprint scopes: %w", maxFingerprintScopeCount, err), s.Close())
		}
		s.keys = append(s.keys, key)
	}
	return s, nil
}

// Close removes s.
func (s *FingerprintScope) Close() (err error) {
	for _, key := range s.keys {
		err = errors.Join(err, s.hooks.addScopeUse(key, -1))
	}
	return err
}

// addScopeUse adds change, which is 1 or -1, to the users of key, and tells the programs.
func (h *Hooks) addScopeUse(key scopeKey, change int) (err error) {
	t := &h.scopes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.userCounts[key] + change {
	case change:
		err = h.tables.fingerprintScopes.Put(&key, uint32(1))
	case 0:
		err = h.tables.fingerprintScopes.Delete(&key)
	}
	if err != nil {
		return err
	}
	if t.userCounts[key] += change; t.userCounts[key] == 0 {
		delete(t.userCounts, key)
	}
	h.tables.shared.addUse(key.Network, &Tuple{Source: key.Source, Destination: key.Destination}, change)
	atomic.StoreUint64(&h.tables.shared.FingerprintScopeCount, uint64(len(t.userCounts)))
	return nil
}

// Link is the packets from Source to Destination in Network that are sent to Peer, or that arrive from it.
type Link struct {
	Peer, Source, Destination netip.Addr
	Network                   uint32
	IsSent                    bool
}

// computeKey returns the ringEntry.LinkKey of l.
func (l Link) computeKey() uint32 {
	peer, source, destination := l.Peer.As16(), l.Source.As16(), l.Destination.As16()
	lastWord := uint64(l.Network)
	if l.IsSent {
		lastWord |= 1 << 32
	}
	return uint32(fingerprint.MixBytes(fingerprint.Multiplier, binary.LittleEndian.AppendUint64(slices.Concat(peer[:], source[:], destination[:]), lastWord)))
}

// UnmarkedPacket is a tunnel packet without a valid mark, or a TCP buffer of several.
type UnmarkedPacket struct {
	// Time is on CLOCK_MONOTONIC.
	Time time.Duration
	// Fingerprint is that of the first segment.
	Fingerprint                      uint32
	SegmentCount, SegmentPayloadSize uint16
	// ConnectionKey is the result of fingerprint.ComputeConnectionKey. IsClaimed is set by ClaimFingerprint.
	ConnectionKey uint16
	IsClaimed     bool
}

// ReadFingerprints calls visit for each packet of links that a ring has from start to end. It returns the time from which the
// rings lack none that a scope covered until end. A packet whose program is still running counts as later than end.
func (h *Hooks) ReadFingerprints(links []Link, start, end time.Duration, visit func(linkIndex int, packet UnmarkedPacket)) (completeSince time.Duration, err error) {
	linkIndexes := map[uint32][]int{}
	var overflowTime time.Duration
	for index, link := range links {
		key := link.computeKey()
		linkIndexes[key] = append(linkIndexes[key], index)
		var rates []linkRate
		if err := h.tables.linkRates.Lookup(key%linkRateCount, &rates); err != nil {
			return 0, fmt.Errorf("read the rate of a link: %w", err)
		}
		for _, rate := range rates {
			overflowTime = max(overflowTime, time.Duration(rate.OverflowTime))
		}
	}
	visitEntry := func(entry ringEntry) {
		entryTime := time.Duration(entry.Time)
		if entryTime > end {
			return
		}
		for _, linkIndex := range linkIndexes[entry.LinkKey] {
			if entry.Fingerprint == 0 {
				completeSince = max(completeSince, entryTime+1)
			} else {
				visit(linkIndex, UnmarkedPacket{
					entryTime, entry.Fingerprint, uint16(entry.Segments >> 16), uint16(entry.Segments), uint16(entry.Stamp >> connectionKeyShift), entry.Stamp&claimedFlag != 0,
				})
			}
		}
	}
	scannedSince := h.scanRing(lowRateRing, start, visitEntry)
	if overflowTime >= start {
		scannedSince = max(scannedSince, min(h.scanRing(highRateRing, start, visitEntry), overflowTime+1))
	}
	return max(completeSince, scannedSince), nil
}

// scanRing calls visit for the entries of ring from start on, newest first. It returns start, or if the ring has overwritten
// entries that may be as late, a time after those.
func (h *Hooks) scanRing(ring int, start time.Duration, visit func(ringEntry)) (completeSince time.Duration) {
	entries, head := h.getRingEntries(ring), &h.tables.shared.RingHeads[ring].Position
	entryCount := uint64(len(entries))
	completeSince = math.MaxInt64
	for position := atomic.LoadUint64(head); position > 0; position-- {
		shared := &entries[(position-1)%entryCount]
		stamp := atomic.LoadUint32(&shared.Stamp)
		isWritten := stamp&generationMask == computeGeneration(uint32(position-1), uint32(entryCount))
		entry := ringEntry{
			Time: atomic.LoadUint64(&shared.Time), LinkKey: atomic.LoadUint32(&shared.LinkKey),
			Fingerprint: atomic.LoadUint32(&shared.Fingerprint), Segments: atomic.LoadUint32(&shared.Segments), Stamp: stamp,
		}
		switch isOverwritten := atomic.LoadUint64(head) >= position+entryCount; {
		case isOverwritten:
			return completeSince
		case !isWritten:
			// Its program is still running.
		case time.Duration(entry.Time) < start:
			return start
		default:
			completeSince = min(completeSince, time.Duration(entry.Time)+1)
			visit(entry)
		}
	}
	return start
}
