package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A collector cannot see when a fault ends, so an opening between two faults can fall between two of its attempts. The
// code below finds the earliest answer to the attempts that it made, and to those that it owed and did not make. An
// opening is therefore excused only by the collector's own recorded attempts on both sides of it.

const (
	// reactionTime is how long a collector may take to ask a hop, and an agent to send a new record to a subscriber.
	reactionTime = 50 * time.Millisecond
	// maxRetryInterval is the longest time between two attempts in which no further attempt is owed.
	maxRetryInterval = 2500 * time.Millisecond
	// maxRedialDelay replaces it after a dial that timed out, which has been the backoff.
	maxRedialDelay = 100 * time.Millisecond
)

// attemptLog is the faults of the connections to one hop, and the attempts to reach it. Its times are those of faults.
type attemptLog struct {
	plan                                      faults.Plan
	tag                                       mark.Tag
	requestTimes, lostTimes, blockedDialTimes []time.Duration
}

func (c *traceCheck) buildAttemptLog(hop *hopTruth) *attemptLog {
	convertTimes := func(labTimes []ledger.Time) []time.Duration {
		converted := make([]time.Duration, len(labTimes))
		for index, labTime := range labTimes {
			converted[index] = labTime.Sub(c.run.StartTime)
		}
		return converted
	}
	return &attemptLog{
		plan: c.index.BuildPlan(hop.SwitchID), tag: mark.Tag(c.trace.Final.GetTag()), requestTimes: convertTimes(hop.RequestTimes),
		lostTimes: convertTimes(hop.LostMessageTimes), blockedDialTimes: convertTimes(c.index.GetSwitch(hop.SwitchID).BlockedDialTimes),
	}
}

// findAnswerTime returns when a message of class that hop has ready at readyTime can first reach a collector that has
// reason to ask for it from startTime on, or never.
func (c *traceCheck) findAnswerTime(hop *hopTruth, class faults.Class, startTime, readyTime ledger.Time) ledger.Time {
	log, answerTime := c.buildAttemptLog(hop), faults.Forever
	for _, sendTime := range log.listSendTimes(startTime.Sub(c.run.StartTime), readyTime.Sub(c.run.StartTime)) {
		answerTime = min(answerTime, log.computeAnswerTime(class, sendTime, readyTime.Sub(c.run.StartTime)))
	}
	if answerTime == faults.Forever {
		return never
	}
	return c.run.StartTime.Add(answerTime)
}

// listSendTimes returns the times of the requests from startTime on, and the best times for the requests that were owed:
// from reactionTime after startTime until the first attempt, and throughout each pause that is too long.
func (l *attemptLog) listSendTimes(startTime, readyTime time.Duration) []time.Duration {
	// After an attempt, the next is due by nextDueTime.
	type attempt struct{ start, end, nextDueTime time.Duration }
	attempts := []attempt{{start: faults.Forever}}
	var sendTimes []time.Duration
	for _, requestTime := range l.requestTimes {
		if requestTime >= startTime {
			attempts, sendTimes = append(attempts, attempt{requestTime, requestTime, requestTime + maxRetryInterval}), append(sendTimes, requestTime)
		}
	}
	for _, dialTime := range l.blockedDialTimes {
		if dialTime+dialTimeout >= startTime {
			attempts = append(attempts, attempt{dialTime, dialTime + dialTimeout, dialTime + dialTimeout + maxRedialDelay})
		}
	}
	slices.SortFunc(attempts, func(left, right attempt) int { return cmp.Compare(left.start, right.start) })

	// The answer to a request changes only with the faults, so the best time in a pause is its start or one of these.
	changeTimes := []time.Duration{readyTime}
	for _, fault := range l.plan.Faults {
		for _, changeTime := range []time.Duration{fault.Start, fault.End} {
			delay := l.plan.ComputeArrival(faults.Requests, l.tag, "", changeTime) - changeTime
			changeTimes = append(changeTimes, changeTime, changeTime-delay)
		}
	}
	pauseStart, dueTime := startTime+reactionTime, startTime+reactionTime
	for _, next := range attempts {
		if next.start > dueTime {
			sendTimes = append(sendTimes, pauseStart+time.Nanosecond)
			for _, changeTime := range changeTimes {
				if pauseStart < changeTime && changeTime < next.start {
					sendTimes = append(sendTimes, changeTime)
				}
			}
		}
		pauseStart, dueTime = max(pauseStart, next.end), max(dueTime, next.nextDueTime)
	}
	return sendTimes
}

// computeAnswerTime returns when a request at sendTime yields a message of class that is ready at readyTime, or
// faults.Forever. It assumes the best of every draw that the ledger does not record.
func (l *attemptLog) computeAnswerTime(class faults.Class, sendTime, readyTime time.Duration) time.Duration {
	arrivalTime := l.computeDelivery(faults.Requests, sendTime)
	if arrivalTime == faults.Forever {
		return faults.Forever
	}
	answerTime := l.computeDelivery(class, max(arrivalTime, readyTime+reactionTime))
	// A new connection attempt shows that the connection of the request has ended.
	if slices.ContainsFunc(l.blockedDialTimes, func(dialTime time.Duration) bool { return sendTime < dialTime && dialTime < answerTime }) {
		return faults.Forever
	}
	return answerTime
}

// computeDelivery returns when a message of class that is sent at sendTime arrives, or faults.Forever if it is lost.
func (l *attemptLog) computeDelivery(class faults.Class, sendTime time.Duration) time.Duration {
	releaseTime := l.plan.ComputeRelease(class, l.tag, sendTime)
	if releaseTime == faults.Forever {
		return faults.Forever
	}
	for _, fault := range l.plan.Faults {
		if (fault.Kind == faults.StopAgent || fault.Kind == faults.StopSwitch) && fault.IsActive(releaseTime) {
			return faults.Forever
		}
		if fault.Kind == class.GetLossKind() && fault.IsActive(releaseTime) && len(fault.Collectors) == 0 &&
			(cmp.Or(fault.Probability, 1) == 1 || (class != faults.Statuses && l.hasLossNear(releaseTime))) {
			return faults.Forever
		}
	}
	return l.plan.ComputeArrival(class, l.tag, "", sendTime)
}

func (l *attemptLog) hasLossNear(instant time.Duration) bool {
	return slices.ContainsFunc(l.lostTimes, func(lostTime time.Duration) bool { return (lostTime - instant).Abs() <= reactionTime })
}

// findDiscoveryTime returns from when on, after the verdict, a collector must know of hop. It learns of a hop that it
// has not asked yet from a status or a record of a neighbor. If no neighbor can name hop, no time is excused.
func (c *traceCheck) findDiscoveryTime(hop *hopTruth) ledger.Time {
	discoveryTimes := map[*hopTruth]ledger.Time{}
	var discover func(known *hopTruth, discoveryTime ledger.Time)
	discover = func(known *hopTruth, discoveryTime ledger.Time) {
		if discoveryTime >= cmp.Or(discoveryTimes[known], never) {
			return
		}
		discoveryTimes[known] = discoveryTime
		for _, neighbor := range c.hops {
			if index := slices.IndexFunc(known.Events, func(entry ledger.Event) bool {
				detail := &known.Details[entry.DetailIndex]
				return detail.Peer == neighbor.SwitchID && detail.Epoch != 0
			}); index >= 0 {
				namingTime := known.Events[index].Time
				discover(neighbor, min(c.findAnswerTime(known, faults.Statuses, discoveryTime, namingTime),
					c.findAnswerTime(known, faults.Records, discoveryTime, namingTime)))
			}
		}
	}
	for _, known := range c.hops {
		discover(known, c.findContactTime(known))
	}
	return cmp.Or(discoveryTimes[hop], c.readableTime)
}

// findContactTime returns the time of the verdict if its collector knew of hop, that of a later first request, or never.
func (c *traceCheck) findContactTime(hop *hopTruth) ledger.Time {
	evidence := c.trace.Final.GetEvidence()
	if c.isKnownOrigin(hop) ||
		slices.ContainsFunc(evidence.GetHops(), func(known *pb.HopEvidence) bool { return known.GetSwitchId() == hop.SwitchID }) ||
		slices.ContainsFunc(evidence.GetEvents(), func(logged *pb.Event) bool { return logged.GetPeer() == hop.SwitchID && !logged.GetMarkMissing() }) {
		return c.readableTime
	}
	contactTime, requestTimes := never, slices.Clone(hop.RequestTimes)
	for _, driver := range hop.Drivers {
		requestTimes = append(requestTimes, driver.StartTime)
	}
	for _, requestTime := range requestTimes {
		// What a collector knew before the verdict may have been lost with it.
		if requestTime >= c.readableTime || !c.hasControlFault {
			contactTime = min(contactTime, requestTime)
		}
	}
	return max(contactTime, c.readableTime)
}
