package vswitch

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// InjectFault adds fault, and replaces a fault with the same ID. If several faults of one kind apply to a packet,
// delays add up; otherwise the oldest with Flows wins, then the oldest without.
func (s *Switch) InjectFault(fault Fault) error {
	if err := fault.Validate(); err != nil {
		return fmt.Errorf("fault %q at switch %s: %w", fault.ID, s.config.ID, err)
	}
	fault.Flows, fault.NextHops = slices.Compact(slices.Sorted(slices.Values(fault.Flows))), slices.Clone(fault.NextHops)
	injected := &injectedFault{
		Fault:     fault,
		seed:      hashString(s.salt, fault.ID),
		startTime: s.config.Clock.Now() + fault.StartAfter,
		queue:     queue{limit: fault.QueueLimit},
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults.remove(fault.ID)
	s.faults.add(injected)
	return nil
}

// ClearFault removes the fault with id, and reports whether there was one. Packets that it holds keep their delay.
func (s *Switch) ClearFault(id string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.faults.remove(id)
}

// ClearFaults removes every fault.
func (s *Switch) ClearFaults() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = faultTable{}
}

// injectedFault has its own sequences of random numbers, one for tenant packets and one for probes. Therefore
// neither a mark, a probe nor a fault that acts only on marks can change which tenant packets it affects.
type injectedFault struct {
	Fault
	seed                      uint64
	startTime                 time.Duration
	drawCount, probeDrawCount atomic.Uint64
	// selectedCount counts tenant packets for PacketInterval, and hitMarkCount marked packets for MarkCount.
	selectedCount, hitMarkCount atomic.Int64
	queue                       queue // Guarded by Switch.mutex.
}

// faultTable never overwrites an element of its slices, so a job can keep them without the lock.
type faultTable struct {
	byID     map[string]*injectedFault
	byFlow   map[packet.FlowID][]*injectedFault
	allFlows []*injectedFault
	// takeovers has the faults of that kind by their NextHop.
	takeovers map[string][]*injectedFault
}

func (t *faultTable) add(fault *injectedFault) {
	putEntry(&t.byID, fault.ID, fault)
	if fault.Kind == FaultTakeover {
		putEntry(&t.takeovers, fault.NextHop, append(t.takeovers[fault.NextHop], fault))
	}
	if len(fault.Flows) == 0 {
		t.allFlows = append(t.allFlows, fault)
	}
	for _, id := range fault.Flows {
		putEntry(&t.byFlow, id, append(t.byFlow[id], fault))
	}
}

func (t *faultTable) remove(id string) bool {
	fault, found := t.byID[id]
	if !found {
		return false
	}
	delete(t.byID, id)
	copyWithoutFault := func(faults []*injectedFault) []*injectedFault {
		return slices.DeleteFunc(slices.Clone(faults), func(other *injectedFault) bool { return other == fault })
	}
	t.allFlows = copyWithoutFault(t.allFlows)
	if fault.Kind == FaultTakeover {
		t.takeovers[fault.NextHop] = slices.DeleteFunc(t.takeovers[fault.NextHop], func(other *injectedFault) bool { return other == fault })
	}
	for _, flowID := range fault.Flows {
		if t.byFlow[flowID] = copyWithoutFault(t.byFlow[flowID]); len(t.byFlow[flowID]) == 0 {
			delete(t.byFlow, flowID)
		}
	}
	return true
}

// faultPoint is a position in the pipeline at which faults of one kind apply.
type faultPoint struct {
	kind   FaultKind
	onLink bool
	queue  pb.Queue // Set with FaultExhaustQueue.
}

// drawFault returns the first fault that applies to j at point, or nil.
func (s *Switch) drawFault(j *job, point faultPoint) *injectedFault {
	for _, faults := range &j.faults {
		for _, fault := range faults {
			if s.isFaultApplied(fault, j, point) {
				return fault
			}
		}
	}
	return nil
}

// drawDelay returns the sum of the delays that apply to j.
func (s *Switch) drawDelay(j *job, onLink bool) time.Duration {
	var delay time.Duration
	for _, faults := range &j.faults {
		for _, fault := range faults {
			if s.isFaultApplied(fault, j, faultPoint{kind: FaultDelay, onLink: onLink}) {
				delay += fault.drawDelay(j)
			}
		}
	}
	return delay
}

func (f *injectedFault) drawDelay(j *job) time.Duration {
	return f.Delay + time.Duration(f.drawNumber(j)%uint64(f.Jitter+1))
}

func (s *Switch) isFaultApplied(fault *injectedFault, j *job, point faultPoint) bool {
	if fault.Kind != point.kind || fault.OnLink != point.onLink || point.kind == FaultExhaustQueue && fault.Queue != point.queue ||
		!fault.selects(j) {
		return false
	}
	if (fault.StartAfter != 0 || fault.Duration != 0) && !fault.isActive(s.config.Clock.Now()) {
		return false
	}
	if fault.MarkCount != 0 && fault.hitMarkCount.Load() >= int64(fault.MarkCount) ||
		fault.PacketInterval != 0 && !fault.isAtInterval(j) || float64(fault.drawNumber(j)>>11) >= fault.Probability*(1<<53) {
		return false
	}
	if fault.MarkCount != 0 && j.truth.isMarked() {
		fault.hitMarkCount.Add(1)
	}
	return true
}

func (f *injectedFault) isActive(now time.Duration) bool {
	age := now - f.startTime
	return age >= 0 && (f.Duration == 0 || age < f.Duration)
}

// isAtInterval counts j, and reports whether PacketInterval selects it. A probe takes a random position instead.
func (f *injectedFault) isAtInterval(j *job) bool {
	if j.frame.Label.Probe {
		return f.drawNumber(j)%uint64(f.PacketInterval) == 0
	}
	return f.selectedCount.Add(1)%int64(f.PacketInterval) == 0
}

func (f *injectedFault) selects(j *job) bool {
	size := j.frame.Size()
	return (f.PreviousHop == "" || f.PreviousHop == j.previousHop) &&
		(f.NextHop == "" || f.NextHop == j.nextHop.Peer || f.NextHop == j.nextHop.Port) &&
		size >= f.MinSize && (f.MaxSize == 0 || size <= f.MaxSize) &&
		(f.TCPFlags == 0 || j.frame.TCPFlags()&f.TCPFlags == f.TCPFlags) &&
		(!f.LaterFragmentsOnly || j.frame.FragmentOffset != 0)
}

func (f *injectedFault) drawNumber(j *job) uint64 {
	if j.frame.Label.Probe {
		return mixHash(^f.seed, f.probeDrawCount.Add(1))
	}
	return mixHash(f.seed, f.drawCount.Add(1))
}
