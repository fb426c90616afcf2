package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// reportInterval separates the reports of switch health, which are sent only while some switch does not answer.
	reportInterval = time.Second
	// A switch that does not answer is dialled again after probeInterval, until probePeriod after its last trace.
	probeInterval = 3 * time.Second
	probePeriod   = 2 * time.Minute
	// probeTimeout keeps a connection without traces open for the answer to a probe.
	probeTimeout = DialTimeout + maxStallTime
	// maxProbeCount bounds the probes that start with one report.
	maxProbeCount = 256
	// maxUnneededCount bounds the failed switches that are remembered although no trace uses them.
	maxUnneededCount = 1024
	// A collector that has reached no switch for maxContactGap may be cut off, so its failures verify no outage.
	maxContactGap = 10 * time.Second
	// A list of outages is not used after maxSharedAge, because the switches may have returned.
	maxSharedAge = 10 * time.Second
)

// reachability tracks the switches that this collector fails to reach, and those that any collector does.
type reachability struct {
	engine   *Engine
	timer    *timer
	failures map[string]*failure
	// The collector has reached some switch at least every maxContactGap from contactStart until contactTime.
	contactStart, contactTime time.Duration
	// controlID is the switch that is dialled to show that the collector is not cut off, if its traces show nothing.
	controlID string

	// shared is the controller's list, which was received at sharedTime. answerTimes has its switches that have answered.
	shared      map[string]*pb.SwitchOutage
	sharedTime  time.Duration
	answerTimes map[string]time.Duration
	// probeTimes has the latest probe of each switch in failures or shared.
	probeTimes map[string]time.Duration

	// zones has those of which a switch has failed, or that the controller has listed.
	zones map[string]*zoneState
	// zoneReturnTimes has, by the name of a zone, when it last answered after a long outage.
	zoneReturnTimes map[string]time.Duration
}

// failure is an unbroken series of failed attempts to reach one switch.
type failure struct {
	startTime, lastTime time.Duration
	// neededTime is when a trace last used the switch.
	neededTime time.Duration
	// cause is the error of the last attempt, and certificateRefusal the TLS alert in it.
	cause              error
	certificateRefusal string
}

func newReachability(e *Engine) *reachability {
	r := &reachability{
		engine: e, failures: map[string]*failure{}, answerTimes: map[string]time.Duration{}, probeTimes: map[string]time.Duration{}, contactTime: never,
		zones: map[string]*zoneState{}, zoneReturnTimes: map[string]time.Duration{},
	}
	r.timer = newTimer(r.report)
	return r
}

func (r *reachability) scheduleReport() {
	if r.timer.dueTime == tracer.Never {
		r.engine.loop.setTimer(r.timer, r.engine.config.Now()+reportInterval)
	}
}

func (r *reachability) noteAnswer(switchID string) {
	now := r.engine.config.Now()
	if now-r.contactTime > maxContactGap {
		r.contactStart = now
	}
	r.contactTime, r.controlID = now, switchID
	r.noteZoneAnswer(switchID)
	if r.failures[switchID] != nil || r.shared[switchID] != nil {
		delete(r.failures, switchID)
		r.answerTimes[switchID] = now
		r.scheduleReport()
	}
}

func (r *reachability) noteFailure(l *link) {
	now, f := r.engine.config.Now(), r.failures[l.switchID]
	if r.noteZoneFailure(l); f == nil {
		if len(l.drivers) == 0 {
			return
		}
		f = &failure{startTime: min(l.attemptTime, now), neededTime: now}
		r.failures[l.switchID] = f
		r.scheduleReport()
	}
	f.lastTime, f.cause, f.certificateRefusal = now, l.failure, fact.FindCertificateRefusal(l.failure.Error())
}

// isSuspected reports whether this collector has failed to reach switchID, or all that tried have.
func (r *reachability) isSuspected(switchID string) bool {
	return r.failures[switchID] != nil || r.shared[switchID].GetDuration() > 0
}

func (r *reachability) setSharedOutages(list *pb.OutageList) {
	r.setSharedZones(list.GetZones())
	r.shared, r.sharedTime = make(map[string]*pb.SwitchOutage, len(list.GetOutages())), r.engine.config.Now()
	for _, outage := range list.GetOutages() {
		r.shared[outage.GetSwitchId()] = outage
		if l := r.engine.links[outage.GetSwitchId()]; l != nil && l.answerTime > r.sharedTime-time.Duration(outage.GetDuration()) {
			r.answerTimes[l.switchID] = l.answerTime
		}
		r.scheduleReport()
	}
}

// GetOutage returns for how long no collector has reached switchID, and whether that, or the outage of its zone, makes it down.
func (e *Engine) GetOutage(switchID string) (duration time.Duration, isDown bool) {
	r, now := e.reachability, e.config.Now()
	outage := r.shared[switchID]
	if outage.GetDuration() == 0 || now-r.sharedTime > maxSharedAge || r.mayHaveReturned(switchID) {
		return 0, false
	}
	duration = time.Duration(outage.GetDuration()) + now - r.sharedTime
	if l := e.links[switchID]; l != nil && l.answerTime > now-duration {
		return 0, false
	}
	return duration, outage.GetIsDown() || r.failures[switchID] != nil && r.findZoneOutage(switchID).GetIsDown()
}

// ListReachingCollectors returns the collectors that switchID answers, if it does not answer some other collector.
func (e *Engine) ListReachingCollectors(switchID string) []string {
	if r := e.reachability; e.config.Now()-r.sharedTime <= maxSharedAge {
		return r.shared[switchID].GetReachingCollectorNames()
	}
	return nil
}

// describeFailure returns f, which is that of a switch or a zone, for a report.
func (r *reachability) describeFailure(name string, f *failure) *pb.FailedSwitch {
	now := r.engine.config.Now()
	failed := &pb.FailedSwitch{SwitchId: name, FirstAttemptAge: int64(now - f.startTime), LastFailureAge: int64(now - f.lastTime), CertificateRefusal: f.certificateRefusal}
	if now-r.contactTime <= maxContactGap {
		failed.VerifiedDuration = int64(max(0, f.lastTime-max(f.startTime, r.contactStart)))
	}
	return failed
}

// report tells every controller what has failed and what has answered, and probes the switches that any collector fails to reach.
func (r *reachability) report() {
	e, now, report := r.engine, r.engine.config.Now(), &pb.SwitchReport{Zones: r.reportZones()}
	unneededCount := 0
	for _, switchID := range slices.Sorted(maps.Keys(r.failures)) {
		f, l := r.failures[switchID], e.links[switchID]
		if l != nil && len(l.drivers) > 0 {
			f.neededTime = now
		} else if unneededCount++; now-f.neededTime > probePeriod || unneededCount > maxUnneededCount {
			delete(r.failures, switchID)
			continue
		}
		report.Failed = append(report.Failed, r.describeFailure(switchID, f))
	}
	e.addWaitingTags(report.GetFailed())
	for _, switchID := range slices.Sorted(maps.Keys(r.answerTimes)) {
		report.Reached = append(report.Reached, &pb.ReachedSwitch{SwitchId: switchID, AnswerAge: int64(now - r.answerTimes[switchID])})
	}
	clear(r.answerTimes)
	if len(report.Failed)+len(report.Reached) > 0 || report.Zones != nil {
		for _, session := range e.controllers.sessions {
			session.transport.Send(&pb.CollectorReport{Switches: report})
		}
	}
	if now-r.sharedTime > maxSharedAge {
		r.shared = nil
	}
	if r.probeSuspects(); len(r.failures)+len(r.shared)+len(r.zones) > 0 {
		r.scheduleReport()
	}
	if (len(r.failures) > 0 || len(report.GetZones().GetFailed()) > 0) && now-r.contactTime >= probeInterval {
		r.probeControl()
	}
}

// probeSuspects probes the switches that any collector fails to reach. Without the probes of the other collectors, one
// collector's partition would make a switch count as down, and no trace would learn which collector can fetch its records.
func (r *reachability) probeSuspects() {
	now := r.engine.config.Now()
	suspectIDs := slices.AppendSeq(slices.Collect(maps.Keys(r.failures)), maps.Keys(r.shared))
	slices.Sort(suspectIDs)
	probeTimes, dueIDs := make(map[string]time.Duration, len(suspectIDs)), []string(nil)
	for _, switchID := range slices.Compact(suspectIDs) {
		probeTime, wasProbed := r.probeTimes[switchID]
		if !wasProbed {
			probeTime = never
		}
		if f := r.failures[switchID]; f != nil {
			probeTime = max(probeTime, f.lastTime)
		}
		probeTimes[switchID] = probeTime
		switch l := r.engine.links[switchID]; {
		case l == nil || l.isDown():
			if now-probeTime >= probeInterval && !r.isInFailedZone(switchID) {
				dueIDs = append(dueIDs, switchID)
			}
		case l.connection != nil && now-l.answerTime >= reportInterval/2 && (len(l.drivers) == 0 || l.unansweredCount == 0):
			// This needs no dial, so maxProbeCount does not apply.
			r.probe(switchID)
		}
	}
	slices.SortStableFunc(dueIDs, func(a, b string) int { return cmp.Compare(probeTimes[a], probeTimes[b]) })
	for _, switchID := range dueIDs[:min(len(dueIDs), maxProbeCount)] {
		probeTimes[switchID] = now
		r.probe(switchID)
	}
	r.probeTimes = probeTimes
}

// probeControl dials the switch that answered last. While nothing answers, it goes on through the directory.
func (r *reachability) probeControl() {
	isUsable := func(switchID string) bool {
		l := r.engine.links[switchID]
		isFree := l == nil || l.isDown() || l.connection != nil && l.unansweredCount == 0
		return switchID != "" && r.failures[switchID] == nil && isFree && !r.isInFailedZone(switchID)
	}
	if r.engine.config.Now()-r.contactTime >= probeInterval+reportInterval || !isUsable(r.controlID) {
		var firstID, nextID string
		for switchID := range r.engine.directory.GetAddresses() {
			if isUsable(switchID) {
				firstID = min(cmp.Or(firstID, switchID), switchID)
				if switchID > r.controlID {
					nextID = min(cmp.Or(nextID, switchID), switchID)
				}
			}
		}
		r.controlID = cmp.Or(nextID, firstID)
	}
	if r.controlID != "" {
		r.probe(r.controlID)
	}
}

// newProbe returns a request that every agent answers and that changes nothing: the release of tag 0, which no trace has. A
// handshake would not show that the agent's answers arrive.
func newProbe() *pb.CollectorMessage { return &pb.CollectorMessage{Releases: []*pb.Release{{}}} }

func (r *reachability) probe(switchID string) {
	l := r.engine.openLink(switchID)
	l.queue.push(newProbe(), false)
	l.idleDeadline = max(l.idleDeadline, r.engine.config.Now()+probeTimeout)
	r.engine.loop.changedLinks.add(l)
}

func (l *link) isDown() bool { return l.connection == nil && !l.isDialing && !l.awaitsRedial }

func (l *link) hasDriver(isMatch func(*driver) bool) bool {
	for _, d := range l.drivers {
		if isMatch(d) {
			return true
		}
	}
	return false
}

// isAwaited reports whether listWaitingTags has a result.
func (l *link) isAwaited() bool { return l.hasDriver(l.isAwaitedBy) }

func (l *link) isAwaitedBy(d *driver) bool { return d.isRunning && d.tracer.IsOnPath(l.switchID) }

// minParallelDriverCount is the number of drivers from which addWaitingTags uses all processors.
const minParallelDriverCount = 4096

// addWaitingTags completes failures. A dead router is a hint of thousands of traces, and reading them all held up the event loop for 0.1 s.
func (e *Engine) addWaitingTags(failures []*pb.FailedSwitch) {
	add := func(failed *pb.FailedSwitch) { failed.WaitingTags = e.links[failed.GetSwitchId()].listWaitingTags() }
	if e.driverCount >= minParallelDriverCount {
		runInParallel(failures, add, func() bool { return true })
		return
	}
	for _, failed := range failures {
		add(failed)
	}
}

// listWaitingTags returns the traces without a verdict that have the switch of l on their path. l may be nil.
func (l *link) listWaitingTags() (tags []uint64) {
	if l == nil {
		return nil
	}
	for tag, d := range l.drivers {
		if l.isAwaitedBy(d) {
			tags = append(tags, uint64(tag))
		}
	}
	slices.Sort(tags)
	return tags
}
