package agent

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/util/classqueue"
)

const (
	firstEphemeralPort = 32768
	// maxProbeBurst bounds the probes that a late timer sends at once.
	maxProbeBurst = 4
)

// probeQueue holds the samplers whose next probe is due, and serves them in turn within Config.MaxProbesPerSecond, interactive ones first.
// Probes cost the switch as much as tenant packets do, and nothing else limits their sum.
type probeQueue struct {
	samplers classqueue.Queue[sampler]
	slotTime time.Duration
	timer    Timer
}

// queueProbe sends the next probe of s when the switch's limit allows it.
func (a *Agent) queueProbe(s *sampler) {
	s.isProbeQueued = true
	a.probes.samplers.Push(s, s.trace.isBatch)
	if a.probes.timer == nil {
		a.sendProbes()
	}
	s.isProbeDelayed = s.isProbeQueued
}

func (a *Agent) sendProbes() {
	queue, now := &a.probes, a.now()
	interval := time.Duration(float64(time.Second) / a.config.MaxProbesPerSecond)
	queue.slotTime = max(queue.slotTime, now-(maxProbeBurst-1)*interval)
	for count := 0; count < yieldInterval && queue.samplers.Len() > 0 && queue.slotTime <= now; count++ {
		s := queue.samplers.Pop()
		if s.isProbeQueued = false; s.canMark() {
			queue.slotTime += interval
			a.sendProbe(s, now)
			a.updateSampler(s)
		}
	}
	if queue.timer = nil; queue.samplers.Len() > 0 {
		queue.timer = a.schedule(max(queue.slotTime-now, 0), a.sendProbes)
	}
}

func (a *Agent) sendProbe(s *sampler, now time.Duration) {
	// A probe that the datapath has not built within one interval is sent again.
	s.nextProbeTime = max(s.nextProbeTime, now-s.interval/2) + s.interval
	probe := Probe{Port: s.port, Flow: s.selector.FirstTuple(), sampler: s}
	if probe.Flow.Protocol.HasPorts() {
		// A wildcard port takes many values, so that the probes spread over ECMP branches and backends.
		port := firstEphemeralPort + uint16(s.drawRandom()%firstEphemeralPort)
		if probe.Flow.SourcePort == 0 {
			probe.Flow.SourcePort = port
		}
		if probe.Flow.DestinationPort == 0 {
			probe.Flow.DestinationPort = port
		}
	}
	a.deferCall(func() { a.config.Datapath.SendProbe(probe) })
}

// drawRandom returns a pseudo-random value that changes with each mark.
func (s *sampler) drawRandom() uint64 {
	return mixBits(s.trace.epoch, (uint64(s.markedCount)+1)*0x9E3779B97F4A7C15)
}
