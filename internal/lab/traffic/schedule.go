package traffic

import (
	"cmp"
	"math"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// maxOffset ends the schedule of a flow whose next send time would overflow.
const maxOffset = float64(math.MaxInt64 / 2)

// Emission is one packet of a flow.
type Emission struct {
	Time time.Duration
	// Sequence counts the packets of the flow from 0.
	Sequence uint32
	// Size is the length of the IP packet in bytes.
	Size  uint16
	Tuple flow.Tuple
	// TCPFlags is 0 for another protocol.
	TCPFlags uint8
}

// Schedule iterates over the packets of a flow in the order of time. A copy continues independently.
type Schedule struct {
	flow     *Flow
	key      draw.Key
	sequence uint32
	// offset is the send time of packet sequence, in nanoseconds after the flow's start.
	offset float64
}

// NewSchedule returns the schedule of the valid flow f, which must not change afterwards, at its first packet.
func NewSchedule(seed uint64, f *Flow) Schedule {
	schedule := Schedule{flow: f, key: draw.Key(seed).WithText("traffic").WithNumber(uint64(f.ID))}
	schedule.computeOffset()
	return schedule
}

// PeekTime returns the time of the next packet, or false if none remains.
func (s *Schedule) PeekTime() (time.Duration, bool) {
	if s.offset >= maxOffset {
		return 0, false
	}
	sendTime := s.flow.Start + time.Duration(s.offset)
	return sendTime, s.flow.End == 0 || sendTime < s.flow.End
}

// Next returns the next packet and advances past it, or returns false if none remains.
func (s *Schedule) Next() (Emission, bool) {
	sendTime, found := s.PeekTime()
	if !found {
		return Emission{}, false
	}
	emission := Emission{Time: sendTime, Sequence: s.sequence, Size: s.drawSize(), Tuple: s.flow.Tuple}
	if s.flow.SourcePortCount > 1 {
		emission.Tuple = s.flow.GetConnection(int(s.drawUniform(drawSourcePort) * float64(s.flow.SourcePortCount)))
	}
	if flags := s.flow.TCPFlags; len(flags) > 0 {
		emission.TCPFlags = uint8(flags[int(s.key.WithText("flags").WithNumber(uint64(s.sequence)).Uniform()*float64(len(flags)))])
	} else if emission.Tuple.Protocol == flow.TCP {
		emission.TCPFlags = packet.DefaultTCPFlags
	}
	s.advance()
	return emission, true
}

// SkipTo advances past every packet before startTime, and returns their number.
func (s *Schedule) SkipTo(startTime time.Duration) uint32 {
	firstSequence := s.sequence
	if s.flow.Pattern != Poisson && s.flow.Pattern != Idle {
		// These send times depend only on the sequence number, and lag sequence / rate by less than one burst.
		skippedCount := (startTime-s.flow.Start).Seconds()*s.flow.PacketsPerSecond - float64(s.flow.BurstSize+2)
		if skippedCount > float64(s.sequence) {
			s.sequence = uint32(min(skippedCount, math.MaxUint32))
			s.computeOffset()
		}
	}
	for sendTime, found := s.PeekTime(); found && sendTime < startTime; sendTime, found = s.PeekTime() {
		s.advance()
	}
	return s.sequence - firstSequence
}

func (s *Schedule) advance() {
	s.sequence++
	s.computeOffset()
}

// computeOffset sets offset for the current sequence. For Poisson, offset must be that of the previous packet.
func (s *Schedule) computeOffset() {
	if s.flow.Pattern == Idle || s.sequence == math.MaxUint32 {
		s.offset = maxOffset
		return
	}
	interval := float64(time.Second) / s.flow.PacketsPerSecond
	switch s.flow.Pattern {
	case Steady:
		s.offset = (float64(s.sequence) + s.key.Uniform()) * interval
	case Poisson:
		s.offset -= math.Log(s.drawUniform(drawTime)) * interval
	case Burst:
		burstIndex := int(s.sequence) / s.flow.BurstSize
		s.offset = (float64(burstIndex) + s.key.Uniform()) * interval * float64(s.flow.BurstSize)
	case Sparse:
		s.offset = (float64(s.sequence) + s.drawUniform(drawTime)) * interval
	}
}

func (s *Schedule) drawSize() uint16 {
	sizes := s.flow.Sizes
	if len(sizes) == 0 {
		return DefaultSize
	}
	var totalWeight float64
	for _, size := range sizes {
		totalWeight += cmp.Or(size.Weight, 1)
	}
	remainingWeight := s.drawUniform(drawSizeRange) * totalWeight
	index := 0
	for ; index < len(sizes)-1; index++ {
		if remainingWeight -= cmp.Or(sizes[index].Weight, 1); remainingWeight < 0 {
			break
		}
	}
	size := sizes[index]
	return size.Minimum + uint16(s.drawUniform(drawSize)*float64(max(size.Maximum, size.Minimum)-size.Minimum+1))
}

// The draws that each packet takes.
const (
	drawTime = iota
	drawSizeRange
	drawSize
	drawSourcePort
	drawCount
)

func (s *Schedule) drawUniform(drawIndex uint64) float64 {
	return s.key.WithNumber(uint64(s.sequence)*drawCount + drawIndex).Uniform()
}
