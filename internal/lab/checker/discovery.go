package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findDiscoveryTime returns from when on, after the verdict, a collector must know of hop. A hop that the evidence does
// not name is discovered through the records of a neighbor. If no neighbor can name it, no time is excused.
func (c *traceCheck) findDiscoveryTime(hop *hopTruth) ledger.Time {
	if c.discoveryTimes == nil {
		c.discoveryTimes = map[*hopTruth]ledger.Time{}
		for _, known := range c.hops {
			if c.isKnownAtVerdict(known) {
				c.noteDiscovery(known, c.readableTime)
			}
		}
	}
	return cmp.Or(c.discoveryTimes[hop], c.readableTime)
}

func (c *traceCheck) isKnownAtVerdict(hop *hopTruth) bool {
	evidence := c.trace.Final.GetEvidence()
	return hasMarks(hop.Hop) ||
		slices.ContainsFunc(evidence.GetHops(), func(known *pb.HopEvidence) bool { return known.GetSwitchId() == hop.SwitchID }) ||
		slices.ContainsFunc(evidence.GetEpochs(), func(known *pb.EpochEvidence) bool { return known.GetSwitchId() == hop.SwitchID }) ||
		slices.ContainsFunc(evidence.GetEvents(), func(logged *pb.Event) bool { return logged.GetPeer() == hop.SwitchID && !logged.GetMarkMissing() })
}

// noteDiscovery records that hop is known at discoveryTime, and follows its records to its neighbors.
func (c *traceCheck) noteDiscovery(hop *hopTruth, discoveryTime ledger.Time) {
	if discoveryTime >= cmp.Or(c.discoveryTimes[hop], never) {
		return
	}
	c.discoveryTimes[hop] = discoveryTime
	for _, neighbor := range c.hops {
		index := slices.IndexFunc(hop.Events, func(entry ledger.Event) bool { return hop.Details[entry.DetailIndex].Peer == neighbor.SwitchID })
		if index >= 0 && !c.isKnownAtVerdict(neighbor) {
			c.noteDiscovery(neighbor, c.findReportTime(hop, max(discoveryTime, hop.Events[index].Time)))
		}
	}
}

// findReportTime returns when hop first handed over records from startTime on, and at most attachmentMargin after the
// faults allowed that. It returns never if neither happens in the attachment period.
func (c *traceCheck) findReportTime(hop *hopTruth, startTime ledger.Time) ledger.Time {
	const step = 10 * time.Millisecond
	reportTime, stepCount := never, int(c.run.AttachmentPeriod/step)
	convertIndex := func(index int) ledger.Time { return startTime.Add(time.Duration(index) * step) }
	if index := sort.Search(stepCount, func(index int) bool { return c.isFetchable(hop, startTime, convertIndex(index)) }); index < stepCount {
		reportTime = convertIndex(index).Add(attachmentMargin)
	}
	for _, epoch := range hop.epochs {
		for _, handover := range epoch.Handovers {
			if handover.Time >= startTime && handover.EndSequence > handover.FirstSequence {
				reportTime = min(reportTime, handover.Time)
			}
		}
	}
	return reportTime
}
