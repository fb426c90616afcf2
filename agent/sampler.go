package agent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ExternalPortName is the name of a gateway's port to the outside of the cloud.
const ExternalPortName = "external"

const (
	never = time.Duration(math.MaxInt64)
	// maxSamplerCount bounds the samplers of one trace at one switch.
	maxSamplerCount = 64
	// switchMarkBurst is how far the switch's total mark rate may run ahead of Config.MaxMarksPerSecond.
	switchMarkBurst = 100 * time.Millisecond
	// A sampler that is stopped before it opens blames the switch only if it has waited for minInstallationWait.
	minInstallationWait = 3 * time.Second
)

// sampler marks the packets of one flow at one port.
//
// Invariant: it uses each granted ID at most once, in ascending order, and at most rate*t + 2 IDs in any t seconds.
type sampler struct {
	id           uint64
	trace        *trace
	portName     string
	port         PortID
	selector     flow.Selector
	filter       samplerFilter
	installation installation
	state        pb.SamplerState
	errorText    string
	probe        bool
	rateGroup    uint32
	interval     time.Duration
	leaseEnd     time.Duration
	timer        Timer
	timerTime    time.Duration

	// selection is that of the first request. It is set only with Config.Signer.
	selection           *pb.Sampler
	hasChangedSelection bool
	hasRefusedGrant     bool
	grants              []idRange
	grantedCount        uint32
	isFinalGrant        bool
	markLimit           uint32
	markedCount         uint32
	// awaitingGrant is set once a packet has matched that no ID was left for.
	awaitingGrant bool
	// slotTime is when the next mark may be made, by the generic cell rate algorithm with a tolerance of one interval.
	slotTime      time.Duration
	window        time.Duration
	windowUsed    time.Duration
	windowStart   time.Duration
	windowRunning bool

	hasOpened                       bool
	createTime, openTime, closeTime time.Duration
	// matchedCount and competingCount are exact for a closed sampler, and matchedCount also for one of probes.
	matchedCount   uint64
	competingCount uint32
	// matchedCountAtMark counts the packets that had matched by the latest mark.
	matchedCountAtMark uint64
	history            matchHistory
	// isWaiting is set while the sampler can mark. displacedCount does not cover its wait since waitStart.
	isWaiting        bool
	waitStart        time.Duration
	takenCountAtWait uint64
	displacedCount   uint32
	// stallCursor is the latest of the agent's stalls that stalls covers. It is nil unless the sampler is open.
	stallCursor *stall
	stalls      []stall
	stallIndex  int
	silence     silence

	// entry is set while the sampler is open and the hooks match its packets. Its group had matched initialCount
	// packets before.
	entry        *groupEntry
	initialCount uint64
	contender    contender
	demandNumber int
	// follower is set if the sampler follows deliveries. It then has no entry.
	follower *follower
	// counter is set once a sampler with countsOnly has opened, unless it is offloaded. It then has no entry.
	countsOnly bool
	counter    *replyCounter
	returns    *returnCounter

	nextProbeTime time.Duration
	// isProbeDelayed is set if the latest probe had to wait for the switch's limit.
	isProbeQueued, isProbeDelayed bool

	offer offerState
}

type idRange struct{ first, count uint32 }

func (s *sampler) isClosed() bool { return s.state >= pb.SamplerState_sampler_cap_reached }

func (s *sampler) canMark() bool {
	return s.state == pb.SamplerState_sampler_open && s.markedCount < min(s.markLimit, s.grantedCount)
}

func (s *sampler) computeWindowUsed(now time.Duration) time.Duration {
	if s.windowRunning {
		return s.windowUsed + now - s.windowStart
	}
	return s.windowUsed
}

// isOffloaded reports whether the datapath matches the packets of s now.
func (a *Agent) isOffloaded(s *sampler) bool {
	return a.config.Offload != nil && !s.probe && s.state == pb.SamplerState_sampler_open
}

func (a *Agent) countMatchedPackets(s *sampler) uint64 {
	switch {
	case s.entry != nil:
		s.matchedCount = s.entry.position.getSlot().getPacketCount() - s.initialCount
	case s.counter != nil:
		s.counter.updateCounts()
		s.matchedCount = s.counter.replyCount
	case s.follower != nil:
		s.matchedCount, _ = s.sumWatches()
	case a.isOffloaded(s):
		s.matchedCount = max(s.matchedCount, a.config.Offload.CountMatches(s.installation.rule.ID))
		if counter, isCounter := a.config.Offload.(CompetitorCounter); isCounter {
			samplerCount, takenCount := counter.ReadCompetition(s.installation.rule.ID)
			s.competingCount, s.offer.takenCount = max(s.competingCount, samplerCount), max(s.offer.takenCount, takenCount)
		}
	}
	return s.matchedCount
}

// countCompetitors returns the most samplers of other traces that one packet of s has matched.
func (s *sampler) countCompetitors() uint32 {
	if s.entry != nil {
		count := s.entry.value.findPeak(s.initialCount)
		for _, own := range s.trace.samplers {
			if own.entry == s.entry && count > 0 {
				count--
			}
		}
		s.competingCount = max(s.competingCount, count)
	}
	for _, w := range s.listWatches() {
		s.competingCount = max(s.competingCount, w.countCompetitors())
	}
	return s.competingCount
}

func (a *Agent) describeSampler(s *sampler, now time.Duration) *pb.SamplerStatus {
	a.copyStalls(s, now)
	matchedCount := a.countMatchedPackets(s)
	status := &pb.SamplerStatus{
		SamplerId: s.id, State: s.state, Error: s.errorText, HasRefusedGrant: s.hasRefusedGrant, MarkedCount: s.markedCount, MarkLimit: s.markLimit,
		MatchedCount: matchedCount, WindowUsed: int64(s.computeWindowUsed(now)), SiblingCount: s.offer.siblingCount + s.offer.takenCount,
		CompetingTraceCount: s.countCompetitors(), DisplacedCount: s.displacedCount + s.countDisplaced(now, 0), Stalls: encodeStalls(s.stalls),
	}
	if a.describeMatches(s, status); s.follower != nil {
		s.describeDeliveries(status)
	}
	if s.returns != nil {
		s.returns.describeReturns(status)
	}
	if s.hasOpened {
		status.OpenTime = new(int64(s.openTime))
	}
	if s.isClosed() {
		status.CloseTime = new(int64(s.closeTime))
	}
	return status
}

func (s *sampler) makeArriveEvent() event {
	link := pb.Link_vm_port
	if s.portName == ExternalPortName {
		link = pb.Link_external_port
	}
	return event{kind: pb.EventKind_arrive, link: link, peer: s.portName}
}

// findSampler returns the sampler that holds the grant of packetID.
func (t *trace) findSampler(packetID mark.PacketID) (*sampler, bool) {
	for _, s := range t.samplers {
		var earlierCount uint32
		for _, grant := range s.grants {
			// The IDs that a closed sampler has left unused may have been granted to another.
			if offset := uint32(packetID) - grant.first; offset < grant.count && (!s.isClosed() || earlierCount+offset < s.markedCount) {
				return s, true
			}
			earlierCount += grant.count
		}
	}
	return nil, false
}

// applySampler creates or updates the sampler that request describes. port is the datapath's answer for its port name.
func (a *Agent) applySampler(t *trace, request *pb.Sampler, port portLookup, delay time.Duration) {
	s := a.findOrCreateSampler(t, request, delay)
	if s == nil || s.isClosed() {
		return
	}
	if request.GetStop() {
		a.closeSampler(s, pb.SamplerState_sampler_stopped)
		return
	}
	if !a.admitGrants(s, request) {
		return
	}
	if request.GetGrantEpoch() == t.epoch {
		isFirstGrant := len(s.grants) == 0
		if s.addGrants(request.GetGrants()); isFirstGrant && len(s.grants) > 0 {
			s.slotTime = max(s.slotTime, a.now()+s.getFirstMarkDelay(request))
		}
		s.history.discoveryCount = max(s.history.discoveryCount, request.GetDiscoveryCount())
		s.isFinalGrant = s.isFinalGrant || request.GetIsFinalGrant()
	}
	s.window = max(s.window, time.Duration(request.GetWindow()))
	if request.MarkLimit != nil && s.markLimit != request.GetMarkLimit() {
		a.withdrawOffer(s)
		s.markLimit = request.GetMarkLimit()
		a.publishStatus(t)
	}
	if s.installation.state == ruleAbsent {
		a.installSampler(s, request, port)
	} else if interval, err := computeInterval(request.GetMarksPerSecond()); err == nil && interval != s.interval {
		a.changeInterval(s, interval)
	}
	a.updateSampler(s)
}

// getFirstMarkDelay allows for earlier IDs, which may have used up the burst here an instant ago, before a restart.
func (s *sampler) getFirstMarkDelay(request *pb.Sampler) time.Duration {
	switch {
	case request.FirstMarkDelay != nil:
		return min(max(0, time.Duration(request.GetFirstMarkDelay())), maxLease)
	case s.grants[0].first > 0:
		return s.interval
	}
	return 0
}

func computeInterval(marksPerSecond float64) (time.Duration, error) {
	if !(marksPerSecond >= 1/maxLease.Seconds()) {
		return 0, fmt.Errorf("marks_per_second is %g, expected a positive rate", marksPerSecond)
	}
	return max(time.Microsecond, time.Duration(math.Ceil(float64(time.Second)/marksPerSecond))), nil
}

// changeInterval keeps the fraction of an interval that s must still wait, so a change gains no mark by itself.
func (a *Agent) changeInterval(s *sampler, interval time.Duration) {
	a.withdrawOffer(s)
	now := a.now()
	rescale := func(dueTime time.Duration) time.Duration {
		return now + time.Duration(min(max(float64(dueTime-now)/float64(s.interval), -1), 2)*float64(interval))
	}
	s.displacedCount += s.countDisplaced(now, 0)
	s.restartWait(now)
	s.slotTime, s.nextProbeTime, s.interval = rescale(s.slotTime), rescale(s.nextProbeTime), interval
}

func (a *Agent) findOrCreateSampler(t *trace, request *pb.Sampler, delay time.Duration) *sampler {
	for _, s := range t.samplers {
		if s.id == request.GetSamplerId() {
			return s
		}
	}
	if len(t.samplers) == maxSamplerCount {
		return nil
	}
	now := a.now()
	s := &sampler{
		id: request.GetSamplerId(), trace: t, portName: request.GetPort(), probe: request.GetProbe(), rateGroup: request.GetRateGroup(),
		countsOnly: request.GetCountsOnly(), state: pb.SamplerState_sampler_installing, window: time.Duration(request.GetWindow()),
		createTime: now, leaseEnd: now + max(0, clampLease(request.GetLease())-delay), slotTime: now, nextProbeTime: now,
	}
	if request.GetFollowsDeliveries() {
		s.follower = &follower{}
	}
	for _, other := range t.samplers {
		if other.rateGroup == s.rateGroup {
			s.slotTime = max(s.slotTime, other.slotTime)
		}
	}
	t.samplers = append(t.samplers, s)
	return s
}

func (a *Agent) installSampler(s *sampler, request *pb.Sampler, port portLookup) {
	selector, selectorErr := flow.SelectorFromProto(request.GetSelector())
	filter, filterErr := parseSamplerFilter(request)
	interval, rateErr := computeInterval(request.GetMarksPerSecond())
	switch err := cmp.Or(selectorErr, filterErr, rateErr); {
	case err != nil:
		s.state, s.errorText = pb.SamplerState_sampler_refused, sanitizeText(err.Error())
	case selector.IsAnyProtocol && !a.config.MatchesAnyProtocol:
		s.state, s.errorText = pb.SamplerState_sampler_refused, `protocol is "any", expected one protocol: the switch cannot match all`
	case s.follower != nil && (s.probe || !a.config.ReportsDeliveriesFirst):
		s.errorText = "follows_deliveries is set, but the switch does not support it for this sampler"
		a.closeSampler(s, pb.SamplerState_sampler_stopped)
	case !port.found:
		s.state, s.errorText = pb.SamplerState_sampler_port_not_found, sanitizeText(fmt.Sprintf("the switch has no port %q", s.portName))
	default:
		s.selector, s.filter, s.port, s.interval = selector, filter, port.id, interval
		s.installation.rule = Rule{
			Kind: SampleRule, FirstTag: s.trace.tag, LastTag: s.trace.tag, Port: port.id, Selector: selector, Filter: filter.Filter,
			EchoIdentifier: filter.echoIdentifier, Probe: s.probe, FollowsDeliveries: s.follower != nil,
			RequiresRequest: request.GetRequiresRequest() && a.tracksRequests(),
		}
		if s.state == pb.SamplerState_sampler_port_not_found {
			s.state, s.errorText = pb.SamplerState_sampler_installing, ""
		}
		a.installRule(&s.installation, func() {
			s.state, s.errorText = pb.SamplerState_sampler_installing, s.installation.refusal
			if s.errorText != "" {
				s.state = pb.SamplerState_sampler_refused
			}
			if s.installation.isUnsupported {
				a.closeSampler(s, pb.SamplerState_sampler_unsupported)
			}
			a.updateSampler(s)
			a.publishStatus(s.trace)
		})
	}
}

// isNewGrant reports whether grant is valid and lies above all earlier ones, so a grant that is delivered twice counts once.
func (s *sampler) isNewGrant(grant *pb.Range) bool {
	nextID := uint32(0)
	if len(s.grants) > 0 {
		last := s.grants[len(s.grants)-1]
		nextID = last.first + last.count
	}
	return grant.GetCount() > 0 && grant.GetFirst() >= nextID && uint64(grant.GetFirst())+uint64(grant.GetCount()) <= uint64(mark.MaxPacketID)+1
}

func (s *sampler) addGrants(grants []*pb.Range) {
	for _, grant := range grants {
		if s.isNewGrant(grant) {
			s.grants = append(s.grants, idRange{first: grant.GetFirst(), count: grant.GetCount()})
			s.grantedCount += grant.GetCount()
			s.awaitingGrant = false
		}
	}
}

// updateSampler derives the state, the window, the contention and the timer of s from its other fields.
func (a *Agent) updateSampler(s *sampler) {
	if s.isClosed() {
		return
	}
	now := a.now()
	if s.state == pb.SamplerState_sampler_installing && s.installation.state == ruleLive && s.trace.isArmed() {
		a.openSampler(s, now)
	}
	isOpen := s.state == pb.SamplerState_sampler_open
	isExhausted := isOpen && s.markedCount == s.grantedCount
	if isExhausted && !s.awaitingGrant && (s.probe || a.countMatchedPackets(s) > s.matchedCountAtMark) {
		s.awaitingGrant = true
		a.publishStatus(s.trace)
	}
	s.windowUsed, s.windowStart = s.computeWindowUsed(now), now
	s.windowRunning = isOpen && s.markedCount < s.markLimit && !s.awaitingGrant
	switch {
	case isExhausted && s.isFinalGrant:
		a.closeSampler(s, pb.SamplerState_sampler_cap_reached)
	case isOpen && s.windowUsed >= s.window:
		a.closeSampler(s, pb.SamplerState_sampler_window_ended)
	case now >= s.leaseEnd:
		a.closeSampler(s, pb.SamplerState_sampler_stopped)
	default:
		a.scheduleSampler(s, now, isExhausted && !s.awaitingGrant)
	}
}

func (a *Agent) openSampler(s *sampler, now time.Duration) {
	s.state, s.slotTime, s.hasOpened, s.openTime = pb.SamplerState_sampler_open, max(s.slotTime, now), true, now
	s.offer.pollTime = now
	a.watchForStalls(s, now)
	switch {
	case a.isOffloaded(s):
		s.trace.log.records.mayLagMarks = true
		s.trace.log.records.commit()
	case s.follower != nil:
		a.openFollower(s, now)
	case s.countsOnly:
		s.counter = a.openReplyCounter(s, s.selector)
	case !s.probe:
		s.entry = a.samplerTable.acquire(uint32(s.port), s.selector, s.filter)
		s.initialCount = s.entry.value.addMember(s, s.entry)
		a.openPortHopCounter(s, s.selector)
	}
}

// updateWait starts or ends the time in which s competes for packets.
func (s *sampler) updateWait(now time.Duration) {
	if s.isWaiting != s.canMark() {
		s.displacedCount += s.countDisplaced(now, 0)
		s.isWaiting = s.canMark()
		s.restartWait(now)
	}
	s.updateContenders(now)
}

func (s *sampler) updateContenders(now time.Duration) {
	if s.entry != nil {
		s.entry.value.updateContender(&s.contender, s, s.canMark(), s.markedCount == 0, now)
	}
	for _, w := range s.listWatches() {
		s.updateWatch(w, now)
	}
}

func (a *Agent) scheduleSampler(s *sampler, now time.Duration, awaitsDemand bool) {
	timerTime := s.leaseEnd
	if s.windowRunning {
		timerTime = min(timerTime, now+s.window-s.windowUsed)
	}
	if s.entry != nil {
		a.setAwaitingDemand(s, awaitsDemand)
	}
	if s.counter != nil && awaitsDemand {
		timerTime = min(timerTime, now+counterPollInterval)
	}
	if len(s.listWatches()) > 0 {
		a.removeWatches(s.follower.port, func(_ int, w *watch) bool { return w.hasExpired(s, now) })
		timerTime = min(timerTime, now+s.computeReviewDelay())
	}
	if s.updateWait(now); s.history.canMark != s.canMark() {
		a.updateMatchHistory(s)
	}
	switch {
	case a.isOffloaded(s):
		timerTime = min(timerTime, a.updateOffer(s, now))
	case s.probe && s.canMark() && !s.isProbeQueued:
		timerTime = min(timerTime, max(now, s.nextProbeTime, s.slotTime))
	}
	a.scheduleUpdate(s, now, timerTime)
}

// scheduleUpdate updates s at updateTime or earlier. Most updates keep the running timer.
func (a *Agent) scheduleUpdate(s *sampler, now, updateTime time.Duration) {
	if s.timer != nil && s.timerTime <= updateTime {
		return
	}
	stopTimer(&s.timer)
	s.timerTime = updateTime
	s.timer = a.schedule(updateTime-now, func() {
		// A timer that was stopped too late replaces its successor.
		stopTimer(&s.timer)
		if s.probe && s.canMark() && !s.isProbeQueued && a.now() >= max(s.nextProbeTime, s.slotTime) {
			a.queueProbe(s)
		}
		a.updateSampler(s)
	})
}

// closeSampler puts s into the final state, unless it is closed already.
func (a *Agent) closeSampler(s *sampler, state pb.SamplerState) {
	if s.isClosed() {
		return
	}
	a.withdrawOffer(s)
	a.updateMatchHistory(s)
	now := a.now()
	s.windowUsed, s.windowRunning, s.closeTime = s.computeWindowUsed(now), false, now
	if s.state == pb.SamplerState_sampler_port_not_found {
		// The final state must still say why the sampler never opened.
		state = pb.SamplerState_sampler_port_removed
	}
	if s.state == pb.SamplerState_sampler_installing && state == pb.SamplerState_sampler_stopped && now-s.createTime >= minInstallationWait {
		s.errorText = "marking ended before the switch had installed its rules"
	}
	s.state = state
	if s.updateWait(now); s.hasOpened {
		a.endStallWatch(s, now)
	}
	if s.entry != nil {
		s.countCompetitors()
		a.setAwaitingDemand(s, false)
		s.entry.value.removeMember()
		a.samplerTable.release(s.entry)
		s.entry = nil
	}
	if s.follower != nil {
		a.closeFollower(s)
	}
	if s.counter != nil {
		a.closeReplyCounter(s.counter)
	}
	if s.returns != nil {
		a.closeReturnCounter(s.returns)
	}
	stopTimer(&s.timer)
	a.uninstallRule(&s.installation)
	a.publishStatus(s.trace)
	a.requestWatermark(s.trace)
}

// RemovePort tells the agent that port no longer exists, as after a migration. Its samplers end.
func (a *Agent) RemovePort(port PortID) {
	a.lock()
	defer a.unlock()
	a.visitTraces(func(t *trace) {
		for _, s := range t.samplers {
			if s.installation.state != ruleAbsent && s.port == port {
				// A delivery that the status lists from now on shows that the port has returned.
				t.outline.deliveries = slices.DeleteFunc(t.outline.deliveries, func(listed departure) bool {
					return t.log.events[listed.eventIndex].peer == s.portName
				})
				a.closeSampler(s, pb.SamplerState_sampler_port_removed)
			}
		}
	})
}
