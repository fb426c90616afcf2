package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// attachmentMargin is how long before the end of the attachment period, a restart of its hop or a fault of a collector a
// record must be deliverable to count.
const attachmentMargin = 5 * time.Second

type epochKey struct {
	switchID string
	epoch    uint64
}

// storedRecords is what the final read of a trace holds.
type storedRecords struct {
	// counts is indexed by sequence number, up to the number of records that the epoch generated.
	counts        map[epochKey][]uint8
	inventedCount int
	// namedSwitches are the neighbors with which stored records exchanged marked packets.
	namedSwitches map[string]bool
}

// checkAttachment checks that each record that a hop generated and could deliver is in the evidence or among the
// late records, exactly once.
func (c *traceCheck) checkAttachment() {
	c.checkWatermarks()
	stored := c.collectStoredRecords()
	if stored.inventedCount > 0 {
		c.addFinding(UnattachedRecord, stored.inventedCount, "%d stored records were never generated", stored.inventedCount)
	}
	dueTime := min(c.readableTime.Add(c.run.AttachmentPeriod), c.run.EndTime).Add(-min(attachmentMargin, c.run.AttachmentPeriod/2))
	if c.trace.Final.GetAttachmentFinished() {
		dueTime = c.readableTime.Add(c.run.AttachmentPeriod - min(attachmentMargin, c.run.AttachmentPeriod/2))
	}
	for _, hop := range c.hops {
		// A hint that no record names need not be waited for while it is cut off.
		isFindable := c.isKnownOrigin(hop) || (len(hop.Collectors) > 0 && !c.hasAttachmentFault && !c.isCutOff(hop.SwitchID, dueTime)) || stored.namedSwitches[hop.SwitchID]
		for _, epoch := range hop.epochs {
			missingCount, repeatedCount := 0, 0
			for sequence, count := range stored.counts[epochKey{hop.SwitchID, epoch.Epoch.Epoch}] {
				if count > 1 {
					repeatedCount++
				} else if count == 0 && isFindable && !epoch.isGap(sequence) && c.isAttributable(hop, epoch, sequence, stored) && c.isDeliverable(hop, epoch, sequence, dueTime) {
					missingCount++
				}
			}
			if missingCount+repeatedCount > 0 {
				c.addFinding(UnattachedRecord, missingCount+repeatedCount, "of the %d records of %s in epoch %d, %d are not stored and %d are stored twice",
					len(epoch.recordTimes), hop.SwitchID, epoch.Epoch.Epoch, missingCount, repeatedCount)
			}
		}
	}
}

// isKnownOrigin reports whether hop marked packets, unless a restore has erased the origin that did.
func (c *traceCheck) isKnownOrigin(hop *hopTruth) bool {
	return hasMarks(hop.Hop) && (c.verdict.GetEndCause() != pb.EndCause_restored_from_backup ||
		slices.ContainsFunc(c.trace.Final.GetEvidence().GetOrigins(), func(origin *pb.Origin) bool { return origin.GetSwitchId() == hop.SwitchID }))
}

func (c *traceCheck) collectStoredRecords() *storedRecords {
	stored := &storedRecords{counts: map[epochKey][]uint8{}, namedSwitches: map[string]bool{}}
	for _, hop := range c.hops {
		for _, epoch := range hop.epochs {
			stored.counts[epochKey{hop.SwitchID, epoch.Epoch.Epoch}] = make([]uint8, len(epoch.recordTimes))
		}
	}
	evidence := c.trace.Final.GetEvidence()
	for _, epoch := range evidence.GetEpochs() {
		for _, sequences := range epoch.GetSequences() {
			stored.add(epochKey{epoch.GetSwitchId(), epoch.GetEpoch()}, int(sequences.GetFirst()), int(sequences.GetCount()))
		}
	}
	events := slices.Clone(evidence.GetEvents())
	for _, late := range c.trace.Final.GetLateRecords() {
		if wire.ValidateBatch(late.GetBatch()) != nil {
			stored.inventedCount++
			continue
		}
		events = append(events, late.GetBatch().GetEvents()...)
		for record := range wire.Records(late.GetBatch()) {
			stored.add(epochKey{late.GetSwitchId(), late.GetBatch().GetEpoch()}, int(record.Sequence), 1)
		}
	}
	for _, logged := range events {
		if !logged.GetMarkMissing() {
			stored.namedSwitches[logged.GetPeer()] = true
		}
	}
	return stored
}

func (s *storedRecords) add(key epochKey, firstSequence, recordCount int) {
	counts := s.counts[key]
	endSequence := max(firstSequence, min(firstSequence+recordCount, len(counts)))
	s.inventedCount += firstSequence + recordCount - endSequence
	for sequence := firstSequence; sequence < endSequence; sequence++ {
		counts[sequence] = min(counts[sequence]+1, 2)
	}
}

// isDeliverable reports whether a collector could have received and stored the record with sequence by dueTime.
func (c *traceCheck) isDeliverable(hop *hopTruth, epoch *epochTruth, sequence int, dueTime ledger.Time) bool {
	recordTime, handoverTime := epoch.recordTimes[sequence], epoch.getHandoverTime(sequence)
	lossTime := hop.findRestart(epoch.recordTimes[0])
	if handoverTime < min(dueTime, lossTime.Add(-c.run.ClockTolerance)) && !c.hasAttachmentFault {
		return true
	}
	// A restart after the verdict can erase a release. No collector can learn of what the new agent then logs.
	if epoch.ConfirmTime == 0 && hop.findRestart(c.readableTime) <= epoch.recordTimes[0] {
		return false
	}
	if c.mayExpireWithLease(hop, recordTime) {
		// What could be fetched before the deadline stays due.
		dueTime = min(dueTime, c.submitTime.Add(c.limits.Deadline))
	}
	fetchTime, recoveryTime := max(recordTime, c.readableTime), c.findRecoveryTime(hop, epoch, dueTime)
	hasOpening := c.isFetchable(hop, fetchTime, min(dueTime, lossTime.Add(-attachmentMargin))) ||
		(recoveryTime < dueTime && c.isFetchable(hop, max(fetchTime, recoveryTime.Add(dialTimeout)), dueTime))
	lastTime := dueTime.Add(attachmentMargin)
	if recoveryTime == never {
		lastTime = min(lastTime, lossTime)
	}
	return hasOpening && c.findAnswerTime(hop, faults.Records, c.findDiscoveryTime(hop), recordTime) <= lastTime
}

// mayExpireWithLease reports whether an outage of the whole tracer left no time to renew the lease of hop, and hop need not
// keep its records beyond it: no collector had subscribed before the outage, or its buffer is limited.
func (c *traceCheck) mayExpireWithLease(hop *hopTruth, recordTime ledger.Time) bool {
	deadline := c.submitTime.Add(c.limits.Deadline)
	leaseEnd := deadline.Add(c.run.AttachmentPeriod)
	return slices.ContainsFunc(c.listLongOutages(), func(outage history.Span) bool {
		if slices.ContainsFunc(hop.Drivers, func(driver ledger.Driver) bool { return driver.StartTime < outage.Start }) &&
			!c.hasTracerFault(hop.SwitchID, c.readableTime, faults.LimitBuffers) {
			return false
		}
		return outage.Overlaps(deadline, leaseEnd) && recordTime <= max(leaseEnd, convertEnd(outage.End)) &&
			!c.isFetchable(hop, deadline, leaseEnd)
	})
}

// listLongOutages returns the outages of the whole tracer that last longer than a failover.
func (c *traceCheck) listLongOutages() []history.Span {
	return slices.DeleteFunc(slices.Clone(c.index.Outages), func(outage history.Span) bool {
		return convertEnd(outage.End).Sub(outage.Start) <= failoverPeriod+attachmentMargin
	})
}

// findRecoveryTime returns when the last restart of hop before dueTime ended, if the records of epoch outlived every
// restart. Otherwise it returns never. An agent with a buffer limit may have no space for them, or for a subscription.
func (c *traceCheck) findRecoveryTime(hop *hopTruth, epoch *epochTruth, dueTime ledger.Time) ledger.Time {
	var recoveryTime ledger.Time
	for _, fault := range c.index.BuildPlan(hop.SwitchID).Faults {
		span := c.run.ConvertFaultSpan(fault)
		switch {
		case fault.Kind == faults.LimitBuffers:
			return never
		case !fault.StopsAgent() || span.Start > dueTime || convertEnd(span.End) < epoch.recordTimes[0]:
		case !fault.KeepsRecords:
			return never
		default:
			recoveryTime = max(recoveryTime, convertEnd(span.End))
		}
	}
	return cmp.Or(recoveryTime, never)
}

// isFetchable reports whether a collector that requests a record of hop from fetchTime on can have stored it by dueTime.
func (c *traceCheck) isFetchable(hop *hopTruth, fetchTime, dueTime ledger.Time) bool {
	if c.isCutOff(hop.SwitchID, fetchTime) {
		// The collector may first have to give up a connection attempt.
		fetchTime = fetchTime.Add(dialTimeout)
	}
	canFetchBy := func(endTime ledger.Time) bool {
		return reference.CanFetch(c.index, hop.SwitchID, mark.Tag(c.trace.Final.GetTag()), fetchTime, min(endTime, dueTime))
	}
	for _, outage := range c.listCollectorOutages(hop.SwitchID) {
		if canFetchBy(outage.Start.Add(-attachmentMargin)) {
			return true
		}
		if fetchTime = max(fetchTime, outage.End); fetchTime >= dueTime {
			return false
		}
	}
	return canFetchBy(dueTime)
}

// listCollectorOutages returns the times for which no collector may be able to fetch and store records of switchID,
// in the order of their starts.
func (c *traceCheck) listCollectorOutages(switchID string) []history.Span {
	var outages []history.Span
	for _, fault := range c.index.BuildPlan(switchID).Faults {
		if span := c.run.ConvertFaultSpan(fault); len(fault.Collectors) > 0 && span.Overlaps(c.readableTime, c.readableTime.Add(c.run.AttachmentPeriod)) {
			outages = append(outages, history.Span{Start: span.Start, End: min(convertEnd(span.End), c.run.EndTime).Add(dialTimeout)})
		}
	}
	if !c.hasAttachmentFault && len(outages) == 1 {
		// A second collector makes up for one that is cut off from the hop, but not for two faults at once.
		outages = nil
	}
	for _, fault := range c.index.ControlFaults {
		if c.hasAttachmentFault {
			outages = append(outages, history.Span{Start: fault.Start, End: min(convertEnd(fault.End), fault.Start.Add(failoverPeriod))})
		}
	}
	for _, outage := range c.listLongOutages() {
		outages = append(outages, history.Span{Start: outage.Start, End: min(convertEnd(outage.End), c.run.EndTime)})
	}
	slices.SortFunc(outages, func(left, right history.Span) int { return cmp.Compare(left.Start, right.Start) })
	return outages
}
