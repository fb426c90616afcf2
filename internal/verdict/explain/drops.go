package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// DropsCaveat ends each display of drop histories.
const DropsCaveat = "These are counts, not verdicts: they cover only what this switch noticed, and no link or other switch of a path."

const userSpaceCaveat = " The counts are partial: Open vSwitch and OVN also drop packets in user space, such as a flow's first and those of ACLs" +
	" that log or reject, and the agent cannot count them. A trace finds them."

// maxDropPeriodCount bounds the periods with drops that are listed, and likewise the gaps.
const maxDropPeriodCount = 10

var dropGapTexts = map[pb.DropGapCause]string{
	pb.DropGapCause_gap_not_watched:        "the agent was not counting, or no longer has the counts",
	pb.DropGapCause_gap_port_absent:        "the port was not on this switch, or was an earlier one of that name",
	pb.DropGapCause_gap_unattributed_drops: "the switch also dropped packets whose port it does not know",
	pb.DropGapCause_gap_unreachable:        "the agent does not answer",
	pb.DropGapCause_gap_unsupported:        "the agent keeps no drop history",
	pb.DropGapCause_gap_user_space_drops:   "drops in user space are not counted",
	pb.DropGapCause_gap_before_tenant:      "the NIC may have been another tenant's",
	pb.DropGapCause_gap_unproven_drops:     "the switch also discarded packets that may not have been lost, such as flooded or mirrored copies",
	pb.DropGapCause_gap_port_down:          "a port was down, and the packets for it are not counted",
	pb.DropGapCause_gap_missed_drops:       "a queue dropped more packets than the kernel showed to the agent",
}

// Drops is the wording of a pb.DropHistory.
type Drops struct {
	Title, Summary string
	// MinuteCounts has the packets of each minute from Start on.
	Start, End   time.Time
	MinuteCounts []uint64
	// Causes are in descending order of their packets.
	Causes []DropCause
	// Gaps has every gap. Periods has the longest, and the largest runs of minutes with drops, in order of time.
	Gaps, Periods []DropPeriod
	// Omission says how many periods are not in Periods, or is empty.
	Omission string
}

// DropCause is one series.
type DropCause struct {
	PacketCount                uint64
	Peak, From, To, Text, Flow string
	// VM and NIC are where a trace of Flow starts. They are empty if the series has no VM's port, as Flow is without an example.
	VM, NIC string
}

// DropPeriod is a run of minutes with PacketCount drops, or a gap if that is 0.
type DropPeriod struct {
	Start, End  time.Time
	PacketCount uint64
	Text        string
}

// DescribeDrops requires that the minutes of history lie in its period.
func DescribeDrops(history *pb.DropHistory) *Drops {
	d := &Drops{Title: Sanitize(history.GetSwitchId()), Start: history.GetStartTime().AsTime(), End: history.GetEndTime().AsTime()}
	if history.GetPort() != "" {
		d.Title = Sanitize(history.GetPort()) + " at " + d.Title
	}
	var packetCount uint64
	for _, series := range history.GetSeries() {
		cause := d.addSeries(series)
		if cause.Flow != "" {
			cause.VM, cause.NIC = findTraceNIC(history.GetPort(), series.GetFromPort(), series.GetToPort())
		}
		d.Causes, packetCount = append(d.Causes, cause), packetCount+cause.PacketCount
	}
	slices.SortStableFunc(d.Causes, func(left, right DropCause) int { return cmp.Compare(right.PacketCount, left.PacketCount) })
	unknownUntil, caveat, hasOtherGaps := d.Start, "", false
	for _, gap := range history.GetGaps() {
		text := "unknown: " + cmp.Or(dropGapTexts[gap.GetCause()], gap.GetCause().String())
		if gap.GetCause() == pb.DropGapCause_gap_user_space_drops {
			text, caveat = "partial: "+dropGapTexts[gap.GetCause()], userSpaceCaveat
		} else {
			hasOtherGaps = true
		}
		period := DropPeriod{Start: gap.GetStartTime().AsTime(), End: gap.GetEndTime().AsTime(), Text: text}
		if last := len(d.Gaps) - 1; last >= 0 && d.Gaps[last].Text == text && d.Gaps[last].End.Equal(period.Start) {
			d.Gaps[last].End = period.End
		} else {
			d.Gaps = append(d.Gaps, period)
		}
		if !period.Start.After(unknownUntil) && period.End.After(unknownUntil) {
			unknownUntil = period.End
		}
	}
	period := fmt.Sprintf("from %s to %s", FormatTime(d.Start), FormatTime(d.End))
	switch {
	case packetCount > 0 && len(d.Gaps) > 0:
		if d.Summary = fmt.Sprintf("At least %s dropped %s.", FormatCount(packetCount, "packet"), period); hasOtherGaps {
			d.Summary += " Part of the period is unknown."
		}
	case packetCount > 0:
		d.Summary = fmt.Sprintf("%s dropped %s.", FormatCount(packetCount, "packet"), period)
	case !unknownUntil.Before(d.End):
		d.Summary = fmt.Sprintf("The drops %s are unknown.", period)
	case len(d.Gaps) > 0:
		d.Summary = fmt.Sprintf("Part of the period %s is unknown. No drop was counted in the rest.", period)
	default:
		d.Summary = fmt.Sprintf("No drop was counted %s.", period)
	}
	d.Summary += caveat
	d.selectPeriods()
	return d
}

// GetMinuteStart returns the start of the minute with index, or End if that is earlier.
func (d *Drops) GetMinuteStart(index int) time.Time {
	return d.Start.Add(min(time.Duration(index)*time.Minute, d.End.Sub(d.Start)))
}

func (d *Drops) addSeries(series *pb.DropSeries) DropCause {
	cause := DropCause{From: Sanitize(series.GetFromPort()), To: Sanitize(series.GetToPort()), Text: Sanitize(describeDropSeries(series))}
	var peakCount uint64
	for position, index := range series.GetMinuteIndexes() {
		count := series.GetPacketCounts()[position]
		d.MinuteCounts = append(d.MinuteCounts, make([]uint64, max(0, int(index)+1-len(d.MinuteCounts)))...)
		d.MinuteCounts[index] += count
		if cause.PacketCount += count; count > peakCount {
			peakCount, cause.Peak = count, fmt.Sprintf("%d at %s", count, FormatClock(d.GetMinuteStart(int(index))))
		}
	}
	if selector, err := flow.SelectorFromProto(series.GetExampleFlow()); err == nil {
		// The client's port is no longer in use when the trace runs.
		cause.Flow = selector.OmitClientPort().String()
	}
	return cause
}

func describeDropSeries(series *pb.DropSeries) string {
	switch drop := series.GetDrop(); {
	case drop == nil:
		return "all smaller causes together"
	case series.GetIsOverflow() && drop.GetReason() == pb.DropReason_drop_reason_unspecified:
		return "not classified: the switch had no space or time for it"
	case series.GetIsOverflow():
		return fmt.Sprintf("%s, without port or rule: the switch's table was full", drop.GetReason())
	case drop.GetReason() == pb.DropReason_acl_deny:
		return "denied: " + describeDrop(drop)
	case drop.GetReason() == pb.DropReason_unknown && drop.GetDetail() == "":
		return "the switch gave no reason (unknown)"
	default:
		return describeDrop(drop)
	}
}

// findTraceNIC returns the NIC of the first of portNames that is a VM's.
func findTraceNIC(portNames ...string) (vm, nic string) {
	for _, name := range portNames {
		if index := strings.LastIndex(name, "/"); index > 0 {
			return name[:index], name[index+1:]
		}
	}
	return "", ""
}

func (d *Drops) selectPeriods() {
	var runs []DropPeriod
	for index, count := range d.MinuteCounts {
		if count == 0 {
			continue
		}
		if index == 0 || d.MinuteCounts[index-1] == 0 {
			runs = append(runs, DropPeriod{Start: d.GetMinuteStart(index)})
		}
		run := &runs[len(runs)-1]
		run.End, run.PacketCount = d.GetMinuteStart(index+1), run.PacketCount+count
		run.Text = FormatCount(run.PacketCount, "packet") + " dropped"
	}
	for _, periods := range [][]DropPeriod{slices.Clone(d.Gaps), runs} {
		slices.SortStableFunc(periods, func(left, right DropPeriod) int {
			return cmp.Or(cmp.Compare(right.PacketCount, left.PacketCount), cmp.Compare(right.End.Sub(right.Start), left.End.Sub(left.Start)))
		})
		d.Periods = append(d.Periods, periods[:min(len(periods), maxDropPeriodCount)]...)
	}
	slices.SortStableFunc(d.Periods, func(left, right DropPeriod) int { return left.Start.Compare(right.Start) })
	if runCount, gapCount := max(0, len(runs)-maxDropPeriodCount), max(0, len(d.Gaps)-maxDropPeriodCount); runCount+gapCount > 0 {
		d.Omission = fmt.Sprintf("Not listed: %s with drops, and %s. Narrow the period to see them.", FormatCount(runCount, "smaller period"), FormatCount(gapCount, "shorter unknown period"))
	}
}
