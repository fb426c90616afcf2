package hooks

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
)

// samplerTable mirrors the tables of shapes and buckets.
type samplerTable struct {
	mutex   sync.Mutex // Guards the fields below, and writes to those tables.
	buckets map[bucketKey][]uint32
	// shapes has, for each port, the use of each mask.
	shapes map[uint64]map[Tuple]shapeUse
	// Indexes from unusedIndex on have never been used. freeIndexes are reused after those and in order, so that no
	// program still holds one.
	unusedIndex uint32
	freeIndexes []uint32
	// competitions has the results of Sampler.ReadCompetition by index, unless they are 0.
	competitions map[uint32]competition
}

type competition struct {
	samplerCount uint32
	takenCount   uint64
}

// shapeUse is the number of samplers with a mask, and the most that have shared a bucket while it was in use.
type shapeUse struct{ samplerCount, peakBucketSize int }

// Sampler counts the packets from a port that match a selector, and gives one of them each mark that is offered.
type Sampler struct {
	hooks  *Hooks
	key    bucketKey
	index  uint32
	shared *sampler
}

func makeAddressMask(prefix netip.Prefix) Address {
	const bitCount = 8 * len(Address{})
	return Address(net.CIDRMask(bitCount-prefix.Addr().BitLen()+prefix.Bits(), bitCount))
}

// makeMask returns the bits of a packet's Tuple that selector compares.
func makeMask(selector flow.Selector) Tuple {
	mask := Tuple{Source: makeAddressMask(selector.Source), Destination: makeAddressMask(selector.Destination), Protocol: math.MaxUint8, Version: math.MaxUint8}
	if selector.IsAnyProtocol {
		mask.Protocol = 0
	}
	if selector.SourcePort != 0 {
		mask.SourcePort = math.MaxUint16
	}
	if selector.DestinationPort != 0 {
		mask.DestinationPort = math.MaxUint16
	}
	return mask
}

func makeBucketKey(portIndex int, selector flow.Selector) bucketKey {
	return bucketKey{PortIndex: uint64(portIndex), Tuple: makeTuple(selector.FirstTuple()), Mask: makeMask(selector)}
}

// SamplerFilter is what a packet must match besides the selector of a sampler. Its fields are those of agent.Rule.
type SamplerFilter struct {
	flow.Filter
	EchoIdentifier  uint16
	RequiresRequest bool
}

// AddSampler starts to match the packets from the interface portIndex. Its marks have tag.
func (h *Hooks) AddSampler(portIndex int, selector flow.Selector, filter SamplerFilter, tag mark.Tag) (*Sampler, error) {
	t, s := &h.samplers, &Sampler{hooks: h, key: makeBucketKey(portIndex, selector)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shapes, matchCount := t.shapes[s.key.PortIndex], 0
	for _, use := range shapes {
		matchCount += use.peakBucketSize
	}
	switch {
	case len(t.buckets[s.key]) == maxBucketCount:
		return nil, fmt.Errorf("the port has %d samplers for %s, which is the limit", maxBucketCount, selector)
	case matchCount == maxMatchCount && len(t.buckets[s.key]) == shapes[s.key.Mask].peakBucketSize:
		return nil, fmt.Errorf("%d samplers of the port may match one packet, which is the limit", maxMatchCount)
	case len(shapes) == maxShapeCount && shapes[s.key.Mask].samplerCount == 0:
		return nil, fmt.Errorf("the port's samplers have %d combinations of prefix lengths and wildcard ports, which is the limit", maxShapeCount)
	case t.unusedIndex < maxSamplerCount:
		s.index = t.unusedIndex
		t.unusedIndex++
	case len(t.freeIndexes) > 0:
		s.index, t.freeIndexes = t.freeIndexes[0], t.freeIndexes[1:]
	default:
		return nil, fmt.Errorf("the switch has %d samplers, which is the limit", maxSamplerCount)
	}
	s.shared = &h.tables.sharedSamplers[s.index]
	*s.shared = sampler{
		TagField: [mark.TagSize]byte(mark.Mark{Tag: tag}.Append(nil)[mark.TagOffset:]), EchoIdentifier: filter.EchoIdentifier,
		TCPFlagMask: filter.TCPFlagMask, TCPFlags: filter.TCPFlags, MinSize: filter.MinSize, MaxSize: cmp.Or(filter.MaxSize, math.MaxUint16),
	}
	if filter.RequiresRequest {
		s.shared.RequestState = requestRequired
	}
	if err := s.publishLocked(append(t.buckets[s.key], s.index), 1); err != nil {
		return nil, errors.Join(err, s.removeLocked())
	}
	return s, nil
}

// publishLocked makes indexes the bucket of s, which adds change to the number of samplers.
func (s *Sampler) publishLocked(indexes []uint32, change int) error {
	t, tables := &s.hooks.samplers, &s.hooks.tables
	if t.buckets == nil {
		t.buckets, t.shapes, t.competitions = map[bucketKey][]uint32{}, map[uint64]map[Tuple]shapeUse{}, map[uint32]competition{}
	}
	atomic.AddUint64(&tables.shared.SamplerCount, uint64(change))
	hashed := &Tuple{}
	if fullMask := makeAddressMask(netip.PrefixFrom(netip.IPv6Unspecified(), 128)); s.key.Mask.Source == fullMask && s.key.Mask.Destination == fullMask && s.key.Mask.Protocol != 0 {
		hashed = &s.key.Tuple
	}
	tables.shared.addUse(uint32(s.key.PortIndex), hashed, change)
	uses := t.shapes[s.key.PortIndex]
	if uses == nil {
		uses = map[Tuple]shapeUse{}
	}
	use := uses[s.key.Mask]
	if uses[s.key.Mask] = (shapeUse{use.samplerCount + change, max(use.peakBucketSize, len(indexes))}); use.samplerCount+change == 0 {
		delete(uses, s.key.Mask)
	}
	t.buckets[s.key], t.shapes[s.key.PortIndex] = indexes, uses

	var bucketError error
	if listed := (bucket{Count: uint64(len(indexes))}); copy(listed.SamplerIndexes[:], indexes) > 0 {
		bucketError = tables.buckets.Put(&s.key, &listed)
	} else {
		delete(t.buckets, s.key)
		bucketError = tables.buckets.Delete(&s.key)
	}
	if shapes := (portShapes{Count: uint64(len(uses))}); copy(shapes.Masks[:], slices.Collect(maps.Keys(uses))) > 0 {
		return errors.Join(bucketError, tables.shapes.Put(uint32(s.key.PortIndex), &shapes))
	}
	delete(t.shapes, s.key.PortIndex)
	return errors.Join(bucketError, tables.shapes.Delete(uint32(s.key.PortIndex)))
}

func (s *Sampler) removeLocked() error {
	t := &s.hooks.samplers
	t.freeIndexes = append(t.freeIndexes, s.index)
	delete(t.competitions, s.index)
	return s.publishLocked(slices.DeleteFunc(t.buckets[s.key], func(index uint32) bool { return index == s.index }), -1)
}

// Close removes s.
func (s *Sampler) Close() error {
	s.WithdrawOffer()
	s.hooks.samplers.mutex.Lock()
	defer s.hooks.samplers.mutex.Unlock()
	return s.removeLocked()
}

// OfferMark gives offered to one packet: from startTime on, the one after skipCount others, or the first after
// skipEndTime. The times are on CLOCK_MONOTONIC. No other offer may be outstanding.
func (s *Sampler) OfferMark(offered mark.Mark, startTime, skipEndTime time.Duration, skipCount uint32) {
	atomic.StoreUint64(&s.shared.StartTime, uint64(max(0, startTime)))
	atomic.StoreUint64(&s.shared.SkipEndTime, uint64(max(0, skipEndTime)))
	atomic.StoreUint32(&s.shared.SkipCount, skipCount)
	atomic.StoreUint32(&s.shared.SkippedCount, 0)
	atomic.StoreUint32(&s.shared.Offer, binary.NativeEndian.Uint32(offered.Append(make([]byte, 0, mark.Size))))
}

// WithdrawOffer ends the outstanding offer, and reports whether a packet has taken it.
func (s *Sampler) WithdrawOffer() (wasTaken bool) { return atomic.SwapUint32(&s.shared.Offer, 0) == 0 }

// CountMatches returns the number of wire segments that have matched.
func (s *Sampler) CountMatches() uint64 { return atomic.LoadUint64(&s.shared.MatchedCount) }

// CountUnmarkable returns those of the matches that could not have taken an offer: the segments of a buffer that has
// several, and the packets for which there was no slot or no room for an event.
func (s *Sampler) CountUnmarkable() uint64 { return atomic.LoadUint64(&s.shared.UnmarkableCount) }

// HasUnrequestedPackets reports whether a packet other than ICMP has failed only SamplerFilter.RequiresRequest.
func (s *Sampler) HasUnrequestedPackets() bool {
	return atomic.LoadUint32(&s.shared.RequestState) == requestMissed
}

// NoteCompetitors finds the samplers that match the packet of event, a Marked, for Sampler.ReadCompetition.
func (h *Hooks) NoteCompetitors(event *Event) {
	t := &h.samplers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if event.FragmentOffset != 0 {
		return
	}
	var matchedIndexes []uint32
	for mask := range t.shapes[uint64(event.PortIndex)] {
		for _, index := range t.buckets[bucketKey{Tuple: event.applyMask(&mask), Mask: mask, PortIndex: uint64(event.PortIndex)}] {
			shared := &h.tables.sharedSamplers[index]
			filter := flow.Filter{TCPFlagMask: shared.TCPFlagMask, TCPFlags: shared.TCPFlags, MinSize: shared.MinSize, MaxSize: shared.MaxSize}
			// A sampler without a match may lack its request.
			if filter.Matches(event.Protocol, event.TCPFlags, event.Size) && cmp.Or(shared.EchoIdentifier, event.EchoIdentifier) == event.EchoIdentifier &&
				atomic.LoadUint64(&shared.MatchedCount) > 0 {
				matchedIndexes = append(matchedIndexes, index)
			}
		}
	}
	for _, index := range matchedIndexes {
		var count uint32
		for _, other := range matchedIndexes {
			if h.tables.sharedSamplers[other].TagField != h.tables.sharedSamplers[index].TagField {
				count++
			}
		}
		if noted := t.competitions[index]; count > 0 {
			if h.tables.sharedSamplers[index].TagField != [mark.TagSize]byte(event.Mark[mark.TagOffset:]) {
				noted.takenCount += uint64(event.SegmentCount)
			}
			t.competitions[index] = competition{max(noted.samplerCount, count), noted.takenCount}
		}
	}
}

// applyMask returns the bits of t that mask has.
func (t *Tuple) applyMask(mask *Tuple) Tuple {
	masked := Tuple{SourcePort: t.SourcePort & mask.SourcePort, DestinationPort: t.DestinationPort & mask.DestinationPort, Protocol: t.Protocol & mask.Protocol, Version: t.Version & mask.Version}
	for index := range masked.Source {
		masked.Source[index], masked.Destination[index] = t.Source[index]&mask.Source[index], t.Destination[index]&mask.Destination[index]
	}
	return masked
}

// ReadCompetition returns the most samplers of other traces that one marked packet of s has matched, and the matches of s that
// those have marked, with the other segments of their buffers.
func (s *Sampler) ReadCompetition() (samplerCount uint32, takenCount uint64) {
	s.hooks.samplers.mutex.Lock()
	defer s.hooks.samplers.mutex.Unlock()
	noted := s.hooks.samplers.competitions[s.index]
	return noted.samplerCount, noted.takenCount
}
