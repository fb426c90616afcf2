package ledger

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FlowPoint is a position at which all packets of a flow are counted, marked or not. Probes are not counted, and a
// fragmented datagram counts as its first fragment.
type FlowPoint struct {
	FlowID   packet.FlowID `json:"flow_id"`
	SwitchID string        `json:"switch_id"`
	// Action is Entered, Arrived, Sent, Delivered, Displaced, PossiblyDisplaced or Dropped.
	// What was Sent and has not Arrived is lost on the link.
	Action Action `json:"action"`
	// Peer is the switch at the other end of the link with Arrived and Sent.
	Peer string `json:"peer,omitempty"`
	// IsFiltered is set for the packets that the filter of the flow's traces excludes.
	IsFiltered bool `json:"is_filtered,omitempty"`
	// Reason is set with Dropped if the switch logged one.
	Reason pb.DropReason `json:"reason,omitempty"`
}

// FlowCounts counts packets by the period in which they entered their first switch, whenever they reached the point.
// The difference of two points' counts for one period is therefore exact, whatever the delays between them.
type FlowCounts struct {
	FlowPoint
	// Counts[i] is for the packets that entered from (FirstPeriod + i) * PeriodLength on.
	PeriodLength time.Duration `json:"period_length"`
	FirstPeriod  uint32        `json:"first_period"`
	Counts       []uint32      `json:"counts"`
}

// Add adds packetCount to the count of period.
func (f *FlowCounts) Add(period, packetCount uint32) {
	if len(f.Counts) == 0 {
		f.FirstPeriod = period
	} else if period < f.FirstPeriod {
		f.Counts, f.FirstPeriod = slices.Concat(make([]uint32, f.FirstPeriod-period), f.Counts), period
	}
	if missingCount := int(period-f.FirstPeriod) + 1 - len(f.Counts); missingCount > 0 {
		f.Counts = append(f.Counts, make([]uint32, missingCount)...)
	}
	f.Counts[period-f.FirstPeriod] += packetCount
}

// SumWithin returns the count of the periods that lie wholly between firstTime and lastTime.
func (f *FlowCounts) SumWithin(firstTime, lastTime Time) int {
	total := 0
	for index, packetCount := range f.Counts {
		if start := Time(int(f.FirstPeriod)+index) * Time(f.PeriodLength); start >= firstTime && start.Add(f.PeriodLength) <= lastTime {
			total += int(packetCount)
		}
	}
	return total
}
