package agent

import (
	"fmt"
	"math"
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
	switchMarkBurst    = 100 * time.Millisecond
	firstEphemeralPort = 32768
)

// sampler marks the packets of one flow at one port.
//
// Invariant: it uses each granted ID at most once, in ascending order, and at most rate*t + 2 IDs in any t seconds.
type sampler struct {
	flowEntry

	id           uint64
	trace        *trace
	portName     string
	installation installation
	state        pb.SamplerState
	errorText    string
	probe        bool
	rateGroup    uint32
	interval     time.Duration
	leaseEnd     time.Duration
	timer        Timer
	timerTime    time.Duration

	grants       []idRange
	grantedCount uint32
	isFinalGrant bool
	markLimit    uint32
	markedCount  uint32
	// matchedCountAtMark counts the packets that had matched by the latest mark.
	matchedCountAtMark uint64
	// awaitingGrant is set once a packet has matched that no ID was left for.
	awaitingGrant bool
	demand        demandState
	// slotTime is the theoretical arrival time of the generic cell rate algorithm, with a tolerance of one interval.
	slotTime time.Duration
	// nextMarkTime is when the next probe is sent, or the next packet may be marked after its random delay.
	nextMarkTime  time.Duration
	window        time.Duration
	windowUsed    time.Duration
	windowStart   time.Duration
	windowRunning bool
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

func (s *sampler) describe(now time.Duration) *pb.SamplerStatus {
	return &pb.SamplerStatus{
		SamplerId: s.id, State: s.state, Error: s.errorText, MarkedCount: s.markedCount, MarkLimit: s.markLimit,
		MatchedCount: s.matchedCountAtMark + s.countSinceMark(), WindowUsed: int64(s.computeWindowUsed(now)),
	}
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
		for _, grant := range s.grants {
			if uint32(packetID)-grant.first < grant.count {
				return s, true
			}
		}
	}
	return nil, false
}

// applySampler creates or updates the sampler that request describes. port is the datapath's answer for its port name.
func (a *Agent) applySampler(t *trace, request *pb.Sampler, port portLookup) {
	s := a.findOrCreateSampler(t, request)
	if s == nil || s.isClosed() {
		return
	}
	if request.GetStop() {
		a.closeSampler(s, pb.SamplerState_sampler_stopped)
		return
	}
	if request.GetGrantEpoch() == t.epoch {
		isFirstGrant := len(s.grants) == 0
		if s.addGrants(request.GetGrants()); isFirstGrant && len(s.grants) > 0 && s.grants[0].first > 0 {
			// Earlier IDs may have used up the burst here an instant ago, before a restart.
			s.slotTime = max(s.slotTime, a.now()+s.interval)
		}
		s.isFinalGrant = s.isFinalGrant || request.GetIsFinalGrant()
	}
	if request.MarkLimit != nil && s.markLimit != request.GetMarkLimit() {
		s.markLimit = request.GetMarkLimit()
		a.publishStatus(t)
	}
	if s.installation.state == ruleAbsent {
		a.installSampler(s, request, port)
	}
	a.updateSampler(s)
}

func (a *Agent) findOrCreateSampler(t *trace, request *pb.Sampler) *sampler {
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
		flowEntry: flowEntry{eligibleTime: never},

		id: request.GetSamplerId(), trace: t, portName: request.GetPort(), probe: request.GetProbe(), rateGroup: request.GetRateGroup(),
		state: pb.SamplerState_sampler_installing, window: time.Duration(request.GetWindow()),
		leaseEnd: now + clampLease(request.GetLease()), slotTime: now, nextMarkTime: now,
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
	selector, err := flow.SelectorFromProto(request.GetSelector())
	rate := request.GetMarksPerSecond()
	switch {
	case err != nil:
		s.state, s.errorText = pb.SamplerState_sampler_refused, sanitizeText(err.Error())
	case !(rate >= 1/maxLease.Seconds()):
		s.state, s.errorText = pb.SamplerState_sampler_refused, fmt.Sprintf("marks_per_second is %g, expected a positive rate", rate)
	case !port.found:
		s.state, s.errorText = pb.SamplerState_sampler_port_not_found, sanitizeText(fmt.Sprintf("the switch has no port %q", s.portName))
	default:
		s.interval = max(time.Microsecond, time.Duration(math.Ceil(float64(time.Second)/rate)))
		s.selector, s.port, s.sampler = selector, port.id, s
		s.installation.rule = Rule{Kind: SampleRule, FirstTag: s.trace.tag, LastTag: s.trace.tag, Port: port.id, Selector: selector}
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

// addGrants accepts the ranges that lie above all earlier ones, so a grant that is delivered twice counts once.
func (s *sampler) addGrants(grants []*pb.Range) {
	for _, grant := range grants {
		nextID := uint32(0)
		if len(s.grants) > 0 {
			last := s.grants[len(s.grants)-1]
			nextID = last.first + last.count
		}
		if grant.GetCount() > 0 && grant.GetFirst() >= nextID && uint64(grant.GetFirst())+uint64(grant.GetCount()) <= uint64(mark.MaxPacketID)+1 {
			s.grants = append(s.grants, idRange{first: grant.GetFirst(), count: grant.GetCount()})
			s.grantedCount += grant.GetCount()
			s.awaitingGrant = false
		}
	}
}

// updateSampler derives the state, the window, eligibleTime and the timer of s from its other fields.
func (a *Agent) updateSampler(s *sampler) {
	if s.isClosed() {
		return
	}
	now := a.now()
	if s.state == pb.SamplerState_sampler_installing && s.installation.state == ruleLive && s.trace.isArmed() {
		s.state, s.slotTime = pb.SamplerState_sampler_open, max(s.slotTime, now)
		if !s.probe {
			a.samplerTable.add(&s.flowEntry)
		}
	}
	isOpen := s.state == pb.SamplerState_sampler_open
	isExhausted := isOpen && s.markedCount == s.grantedCount
	if isExhausted && !s.awaitingGrant && (s.probe || s.countSinceMark() > 0) {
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

func (a *Agent) scheduleSampler(s *sampler, now time.Duration, awaitsDemand bool) {
	timerTime, eligibleTime := s.leaseEnd, never
	if s.windowRunning {
		timerTime = min(timerTime, now+s.window-s.windowUsed)
	}
	if s.canMark() {
		if s.probe {
			timerTime = min(timerTime, max(now, s.nextMarkTime))
		} else {
			eligibleTime = max(s.slotTime, s.nextMarkTime)
		}
	}
	a.setAwaitingDemand(s, awaitsDemand)
	if !awaitsDemand {
		s.setEligibleTime(eligibleTime)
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
		if s.probe && s.canMark() && a.now() >= s.nextMarkTime {
			a.sendProbe(s)
		}
		a.updateSampler(s)
	})
}

// closeSampler puts s into the final state, unless it is closed already.
func (a *Agent) closeSampler(s *sampler, state pb.SamplerState) {
	if s.isClosed() {
		return
	}
	if s.state == pb.SamplerState_sampler_open && !s.probe {
		a.samplerTable.remove(&s.flowEntry)
	}
	s.windowUsed, s.windowRunning = s.computeWindowUsed(a.now()), false
	if s.state == pb.SamplerState_sampler_port_not_found {
		// The final state must still say why the sampler never opened.
		state = pb.SamplerState_sampler_port_removed
	}
	if s.state == pb.SamplerState_sampler_installing && state == pb.SamplerState_sampler_stopped {
		s.errorText = "marking ended before the switch had installed its rules"
	}
	s.state = state
	a.setAwaitingDemand(s, false)
	s.setEligibleTime(never)
	stopTimer(&s.timer)
	a.uninstallRule(&s.installation)
	a.publishStatus(s.trace)
	a.requestWatermark(s.trace)
}

// RemovePort tells the agent that port no longer exists, as after a migration. Its samplers end.
func (a *Agent) RemovePort(port PortID) {
	a.mutex.Lock()
	defer a.unlock()
	for _, t := range a.listTraces() {
		for _, s := range t.samplers {
			if s.installation.state != ruleAbsent && s.port == port {
				a.closeSampler(s, pb.SamplerState_sampler_port_removed)
			}
		}
	}
}
