package evidence

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxReadingCount bounds the readings of one flow counter or requested counter. The earliest and the latest are kept.
const maxReadingCount = 96

// reading is the value of a counter. It includes every packet that had reached the hop by time, and none that came
// after readTime.
type reading struct {
	time, readTime int64
	count          uint32
	// earliestTime and latestReadTime are the bounds on the collector's clock that held when the reading was added. The epoch's
	// later bounds can be wider, because it keeps only some clock samples.
	earliestTime, latestReadTime int64
}

func newReading(clock fact.Clock, time, readTime int64, count uint32) reading {
	return reading{time, readTime, count, clock.Earliest(time), clock.Latest(readTime)}
}

// requestedReading is a reading of a pb.Counter.
type requestedReading struct {
	*pb.CounterReading
	// The reading includes every packet until earliestReadTime, and none after latestReadTime.
	earliestReadTime, latestReadTime int64
	// receiveTime is a collector's time after the read, if the agent does not say when that was. Otherwise it is fact.DistantPast.
	receiveTime int64
}

// flowCounter is one of the counters that hops start by themselves; see pb.RecordBatch.FlowCounts.
type flowCounter struct {
	key counterKey
	// readings are ordered by time.
	readings []reading
	// discards are those of the latest reading.
	discards []*pb.DiscardCount
}

type counterKey struct {
	epochIndex, flowIndex uint16
	kind                  pb.EventKind
	peer                  string
}

// flowCounters numbers the counters of a log from 1.
type flowCounters struct {
	list    []flowCounter
	numbers map[counterKey]uint16
	// recentNumbers has, for each event, the counter of its latest record.
	recentNumbers []uint16
	// deliveryReadings has the readings of each delivery counter, oldest first.
	deliveryReadings map[deliveryKey][]*pb.CounterReading
}

func (c *flowCounters) get(number uint16) *flowCounter { return &c.list[number-1] }

// internCounter returns the number of the counter that a record carries, or 0 for a later fragment, which is not counted.
func (l *Log) internCounter(epoch *Epoch, eventIndex, flowIndex uint16) uint16 {
	c := &l.counters
	for len(c.recentNumbers) <= int(eventIndex) {
		c.recentNumbers = append(c.recentNumbers, 0)
	}
	if recent := c.recentNumbers[eventIndex]; recent != 0 && c.get(recent).key.epochIndex == epoch.index && c.get(recent).key.flowIndex == flowIndex {
		return recent
	}
	c.recentNumbers[eventIndex] = c.intern(epoch, l.events[eventIndex], flowIndex)
	return c.recentNumbers[eventIndex]
}

// intern is Log.internCounter for any event.
func (c *flowCounters) intern(epoch *Epoch, event *pb.Event, flowIndex uint16) uint16 {
	key := counterKey{epoch.index, flowIndex, event.GetKind(), event.GetPeer()}
	if event.GetFragmentOffset() != 0 || event.GetKind() == pb.EventKind_error {
		return 0
	}
	if c.numbers[key] == 0 && len(c.list) < maxTableSize {
		if c.numbers == nil {
			c.numbers = map[counterKey]uint16{}
		}
		c.list = append(c.list, flowCounter{key: key})
		c.numbers[key] = uint16(len(c.list))
	}
	return c.numbers[key]
}

// addReadings adds the counter values of a watermark that has passed.
func (l *Log) addReadings(epoch *Epoch, watermark *pb.Watermark) {
	epoch.addHopSnapshot(watermark)
	l.counters.addDeliveryReadings(epoch, watermark)
	for _, value := range watermark.GetFlowReadings() {
		if number := l.findCounterNumber(epoch, value.GetSequence()); number != 0 {
			counter := l.counters.get(number)
			counter.readings = insertReading(counter.readings, newReading(epoch.clock, watermark.GetTime(), watermark.GetReadTime(), uint32(value.GetPacketCount())),
				func(left, right reading) int { return cmp.Compare(left.time, right.time) }, func(reading) bool { return true })
			if counter.readings[len(counter.readings)-1].time == watermark.GetTime() {
				counter.discards = value.GetDiscards()
			}
		}
	}
	for _, value := range watermark.GetCounters() {
		receiveTime := fact.DistantPast
		if watermark.GetReadTime() == 0 && !value.GetSent() {
			receiveTime = int64(l.ReceiveTime)
		}
		epoch.requestedReadings = insertReading(epoch.requestedReadings, requestedReading{value, watermark.GetTime(), max(value.GetReadTime(), watermark.GetReadTime()), receiveTime},
			func(left, right requestedReading) int {
				return cmp.Or(cmp.Compare(left.GetReadTime(), right.GetReadTime()), cmp.Compare(left.GetCounterId(), right.GetCounterId()),
					cmp.Compare(left.GetPeer(), right.GetPeer()), compareFlags(left.GetSent(), right.GetSent()))
			}, func(other requestedReading) bool {
				return other.isOf(value.GetPeer(), value.GetSent(), value.GetCounterId())
			})
	}
}

func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case right:
		return -1
	}
	return 1
}

// insertReading keeps at most maxReadingCount of the readings that isOfCounter selects.
func insertReading[R any](readings []R, added R, compare func(left, right R) int, isOfCounter func(R) bool) []R {
	index, isHeld := slices.BinarySearchFunc(readings, added, compare)
	if !isHeld {
		readings = slices.Insert(readings, index, added)
	}
	ownCount, middleIndex := 0, 0
	for index := 0; index < len(readings) && len(readings) > maxReadingCount; index++ {
		if isOfCounter(readings[index]) {
			if ownCount++; ownCount == maxReadingCount/2+1 {
				middleIndex = index
			}
		}
	}
	if ownCount > maxReadingCount {
		readings = slices.Delete(readings, middleIndex, middleIndex+1)
	}
	return readings
}

// findCounterNumber returns the counter of the record of epoch with sequence, or 0.
func (l *Log) findCounterNumber(epoch *Epoch, sequence uint32) uint16 {
	for _, run := range l.runs {
		if run.epochIndex == epoch.index && sequence-run.firstSequence < uint32(len(run.records)) {
			return run.records[sequence-run.firstSequence].counterNumber
		}
	}
	if held := epoch.visits.findUnjoined(sequence); held != nil {
		return held.counterNumber
	}
	return 0
}

// BuildCounter returns the flow and the nonzero ID of the counters to request for packets of origin that cross a link
// with tuple. The lowest bit of the ID is the direction, because both directions can cross one link the same way.
func BuildCounter(origin *pb.Origin, tuple flow.Tuple) (counted flow.Tuple, counterID uint32) {
	// A port that is a wildcard at the origin is one here too, because the connections seen so far may have ended.
	if origin.GetSelector().SourcePort == nil {
		tuple.SourcePort = 0
	}
	if origin.GetSelector().DestinationPort == nil {
		tuple.DestinationPort = 0
	}
	counterID = tuple.Hash()<<2 | 2
	if origin.GetDirection() == pb.Direction_reply {
		counterID |= 1
	}
	return tuple, counterID
}

// BuildPrefixCounter is BuildCounter for agents that count prefixes. The addresses seen so far may have sent their only packets.
// It returns nil if no prefix of origin contains an address of tuple.
func BuildPrefixCounter(origin *pb.Origin, tuple flow.Tuple) (counted *pb.NetworkFlow, counterID uint32) {
	widen := func(exact *netip.Prefix, text string) {
		if !strings.Contains(text, "/") {
			return
		}
		if prefix, err := netip.ParsePrefix(text); err == nil && prefix.Contains(exact.Addr()) {
			*exact = prefix.Masked()
		}
	}
	tuple, _ = BuildCounter(origin, tuple)
	selector := tuple.Selector()
	widen(&selector.Source, origin.GetSelector().GetSourceAddress())
	if widen(&selector.Destination, origin.GetSelector().GetDestinationAddress()); selector == tuple.Selector() {
		return nil, 0
	}
	first := selector.FirstTuple()
	// The complement tells the ID from that of the first address alone.
	first.Network = ^tuple.Network
	_, counterID = BuildCounter(origin, first)
	return &pb.NetworkFlow{Network: tuple.Network, Flow: selector.Proto()}, counterID
}

// GetCounterDirection returns the direction whose packets the requested counters with counterID count.
func GetCounterDirection(counterID uint32) pb.Direction {
	if counterID&1 == 1 {
		return pb.Direction_reply
	}
	return pb.Direction_forward
}
