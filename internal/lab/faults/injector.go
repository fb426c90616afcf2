package faults

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
)

// Switch is the part of a stand-in switch that an Injector controls.
type Switch interface {
	StartAgent(newAgent func(agent.Datapath) *agent.Agent) *agent.Agent
	StartOffloadingAgent(config agent.Config, newAgent func(agent.Config) *agent.Agent) *agent.Agent
	CloseAgent()
	StopAgent()
	SetForwarding(isForwarding bool)
	// RuleCount does not count the standing rule.
	RuleCount() int
}

// Config configures an Injector.
type Config struct {
	Baseline Baseline
	SwitchID string
	// Clock reads lab time.
	Clock  agent.Clock
	Ledger eventlog.TracerRecorder
	// Agent is the template of each agent's configuration. The injector sets Datapath and Clock.
	Agent agent.Config
	// SetReceiving is called with false when the switch must stop taking packets from its receive queue and its
	// guests, and must stop completing drains; and with true when it resumes. It must not call the injector.
	SetReceiving func(isReceiving bool)
}

// Stats is the resource use of the agents of one or more switches.
type Stats struct {
	// TraceRuleCount counts the live rules other than standing ones.
	TraceRuleCount int `json:"trace_rule_count"`
	TraceCount     int `json:"trace_count"`
	SessionCount   int `json:"session_count"`
	BufferBytes    int `json:"buffer_bytes"`
	// PeakBufferBytes is the sum of the switches' peaks, and BusiestPeakBufferBytes the largest of them.
	PeakBufferBytes        int `json:"peak_buffer_bytes"`
	BusiestPeakBufferBytes int `json:"busiest_peak_buffer_bytes"`
	// These three include the agents that have stopped.
	RecordCount          uint64 `json:"record_count"`
	DiscardedRecordCount uint64 `json:"discarded_record_count"`
	MarkedPacketCount    uint64 `json:"marked_packet_count"`
	// HeldRecordCount is the records that running agents have buffered, less those that they have sent. It is too
	// low by the records sent twice, and too high by those released unsent; the ledger has the exact count.
	HeldRecordCount uint64 `json:"held_record_count"`
}

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.TraceRuleCount += other.TraceRuleCount
	s.TraceCount += other.TraceCount
	s.SessionCount += other.SessionCount
	s.BufferBytes += other.BufferBytes
	s.PeakBufferBytes += other.PeakBufferBytes
	s.BusiestPeakBufferBytes = max(s.BusiestPeakBufferBytes, other.BusiestPeakBufferBytes)
	s.RecordCount += other.RecordCount
	s.DiscardedRecordCount += other.DiscardedRecordCount
	s.MarkedPacketCount += other.MarkedPacketCount
	s.HeldRecordCount += other.HeldRecordCount
}

// Injector runs the successive agents of one switch under its tracer faults. It is safe for concurrent use, and holds
// no timer while no fault is pending.
type Injector struct {
	config                    Config
	plan                      atomic.Pointer[Plan]
	agentClock, datapathClock pausableClock
	visitClocks               visitClocks

	// stateMutex guards the fields below, and is held while an agent starts or stops.
	stateMutex   sync.Mutex
	target       Switch
	timer        agent.Timer
	isStalled    bool
	isStopped    bool
	stoppedStats Stats
	// forwardingTime is when the switch started, or last ended a stop or a stall. It is nil before the start.
	forwardingTime *time.Duration

	// linkMutex guards the fields below. No other lock is taken while it is held. Writers of current hold both mutexes.
	linkMutex sync.Mutex
	current   *lifetime
	links     []*Link
	// replays are due, and wait for a connection from their collector.
	replays []replay
}

// NewInjector returns an injector without faults. Start must be called before OpenLink.
func NewInjector(config Config) *Injector {
	if config.Agent.RecordMemory == nil {
		config.Agent.RecordMemory = &agent.HeapMemory{}
	}
	// A loss of power clears the memory, but keeps its segments.
	config.Agent.HasPermanentMemory = true
	injector := &Injector{config: config}
	injector.agentClock.Clock, injector.datapathClock.Clock = config.Clock, config.Clock
	injector.plan.Store(&Plan{Baseline: config.Baseline, SwitchID: config.SwitchID})
	return injector
}

// DatapathClock returns the clock for the switch's own queues: lab time, with timers that wait for a pause to end.
func (i *Injector) DatapathClock() agent.Clock { return &i.datapathClock }

// Start starts the first agent of target, under the faults injected so far.
func (i *Injector) Start(target Switch) {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	i.target = target
	i.reconcile()
}

// Close stops the agent permanently, and closes its links.
func (i *Injector) Close() {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	if i.timer != nil {
		i.timer.Stop()
	}
	if i.stopAgent(); i.target != nil {
		i.target.StopAgent()
	}
	i.target = nil
}

// Inject adds the valid fault, in place of one with the same ID. fault must not change afterwards, and its Switches
// are not consulted.
func (i *Injector) Inject(fault *Fault) {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	i.editFaults(func(other *Fault) bool { return other.ID == fault.ID }, fault)
	i.reconcile()
}

// Clear ends the fault with id now, if there is one.
func (i *Injector) Clear(id string) {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	i.editFaults(func(fault *Fault) bool { return fault.ID == id })
	i.reconcile()
}

// IsUnreachable reports whether a pause or a partition from all collectors stops a new connection's handshake.
func (i *Injector) IsUnreachable() bool {
	plan, now := i.plan.Load(), i.config.Clock.Now()
	return plan.findPartition(Requests, "", now) != nil || plan.findPartition(Statuses, "", now) != nil
}

// HasAgent reports whether an agent is running.
func (i *Injector) HasAgent() bool {
	i.linkMutex.Lock()
	defer i.linkMutex.Unlock()
	return i.current != nil
}

// GetStats returns the resource use of the switch's agents.
func (i *Injector) GetStats() Stats {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	return i.computeStats()
}

func (i *Injector) computeStats() Stats {
	stats := i.stoppedStats
	if i.current == nil {
		return stats
	}
	sentRecordCount, agentStats := i.current.sentRecordCount.Load(), i.current.agent.Stats()
	bufferedRecordCount := agentStats.RecordCount - agentStats.DiscardedRecordCount
	stats.Add(Stats{
		TraceRuleCount: i.target.RuleCount(), TraceCount: agentStats.TraceCount, SessionCount: agentStats.SessionCount,
		BufferBytes: agentStats.BufferBytes, BusiestPeakBufferBytes: agentStats.PeakBufferBytes,
		RecordCount: agentStats.RecordCount, DiscardedRecordCount: agentStats.DiscardedRecordCount,
		MarkedPacketCount: agentStats.MarkedPacketCount,
		HeldRecordCount:   bufferedRecordCount - min(sentRecordCount, bufferedRecordCount),
	})
	stats.PeakBufferBytes = stats.BusiestPeakBufferBytes
	return stats
}

// editFaults replaces the plan by one without the faults for which isRemoved holds, and with added.
func (i *Injector) editFaults(isRemoved func(*Fault) bool, added ...*Fault) {
	plan := *i.plan.Load()
	if len(added) > 0 || slices.ContainsFunc(plan.Faults, isRemoved) {
		plan.Faults = append(slices.DeleteFunc(slices.Clone(plan.Faults), isRemoved), added...)
		i.plan.Store(&plan)
	}
}

// reconcile brings the switch into the state that the faults require now, and sets the timer for the next change.
func (i *Injector) reconcile() {
	if i.target == nil {
		return
	}
	plan, now := i.plan.Load(), i.config.Clock.Now()
	// A stop that has both begun and ended since the last call still costs the agent.
	for _, fault := range plan.Faults {
		if fault.Start > now || !fault.StopsAgent() {
			continue
		}
		if i.stopAgent(); !fault.KeepsRecords {
			for _, segment := range i.config.Agent.RecordMemory.ListSegments() {
				clear(segment)
			}
		}
	}
	i.editFaults(func(fault *Fault) bool {
		return fault.EndTime() <= now || fault.Kind == RestartAgent && fault.Start <= now
	})
	if i.forwardingTime == nil || i.isStopped || i.isStalled {
		i.forwardingTime = &now
	}
	if isStopped := plan.hasActive(now, StopSwitch); isStopped != i.isStopped {
		i.isStopped = isStopped
		i.target.SetForwarding(!isStopped)
	}
	i.agentClock.setPaused(plan.hasActive(now, PauseSwitch))
	if isStalled := plan.hasActive(now, PauseSwitch, StallDatapath); isStalled != i.isStalled {
		i.isStalled = isStalled
		i.datapathClock.setPaused(isStalled)
		i.config.SetReceiving(!isStalled)
	}
	if plan.hasActive(now, StopAgent, StopSwitch) {
		i.target.StopAgent()
	} else if i.current == nil {
		i.startAgent(plan.ComputeAgentSettings(now), now-*i.forwardingTime)
	}
	i.linkMutex.Lock()
	links := slices.Clone(i.links)
	i.linkMutex.Unlock()
	for _, link := range links {
		i.config.Clock.AfterFunc(0, link.wake)
	}
	i.scheduleReconcile(now)
}

func (i *Injector) scheduleReconcile(now time.Duration) {
	nextTime := Forever
	for _, fault := range i.plan.Load().Faults {
		if fault.Start > now {
			nextTime = min(nextTime, fault.Start)
		}
		nextTime = min(nextTime, fault.EndTime())
	}
	if i.timer != nil {
		i.timer.Stop()
		i.timer = nil
	}
	if nextTime != Forever {
		i.timer = i.config.Clock.AfterFunc(nextTime-i.config.Clock.Now(), func() {
			i.stateMutex.Lock()
			defer i.stateMutex.Unlock()
			i.reconcile()
		})
	}
}

func (i *Injector) startAgent(settings AgentSettings, datapathUptime time.Duration) {
	started := &lifetime{injector: i, clock: newSkewedClock(&i.agentClock, settings), omitsFloodReports: settings.OmitsCapabilities}
	i.record(eventlog.TracerEvent{Kind: eventlog.AgentStarted})
	config := i.config.Agent
	config.Clock, config.DatapathUptime = started.clock, datapathUptime
	config = settings.applyTo(config)
	if config.HasFingerprints {
		config.EchoSender = started
	}
	if settings.UsesOffload && !settings.OmitsCapabilities {
		started.agent = i.target.StartOffloadingAgent(config, func(config agent.Config) *agent.Agent {
			started.Datapath, config.Datapath = config.Datapath, probeRefuser{started}
			return agent.New(config)
		})
	} else {
		started.agent = i.target.StartAgent(func(datapath agent.Datapath) *agent.Agent {
			started.Datapath, config.Datapath = datapath, started
			return agent.New(config)
		})
	}
	i.linkMutex.Lock()
	i.current = started
	i.linkMutex.Unlock()
}

// applyTo returns config with the limits and the capabilities of an agent with s.
func (s *AgentSettings) applyTo(config agent.Config) agent.Config {
	config.MaxBufferBytes = cmp.Or(s.MaxBufferBytes, config.MaxBufferBytes)
	config.MaxTraceRecordCount = cmp.Or(s.MaxTraceRecordCount, config.MaxTraceRecordCount)
	if s.OmitsCapabilities {
		config.Signer, config.DatapathUptime = nil, 0
		return config
	}
	config.HooksAllPackets, config.ReportsDeliveriesFirst, config.CountsPrefixes, config.HasFingerprints, config.CountsDrops = true, true, true, true, true
	config.KeepsUnmarkedVisits, config.AcceptsProbeProtocol, config.MatchesAnyProtocol, config.HasCompactMarks = true, true, true, !s.OmitsCompactMarks
	return config
}

func (i *Injector) stopAgent() {
	stopped := i.current
	if stopped == nil {
		return
	}
	stats := i.computeStats()
	i.stoppedStats = Stats{
		PeakBufferBytes: stats.PeakBufferBytes, BusiestPeakBufferBytes: stats.BusiestPeakBufferBytes, RecordCount: stats.RecordCount,
		DiscardedRecordCount: stats.DiscardedRecordCount, MarkedPacketCount: stats.MarkedPacketCount,
	}
	i.linkMutex.Lock()
	links := i.links
	i.current, i.links = nil, nil
	i.linkMutex.Unlock()
	stopped.isStopped.Store(true)
	for _, link := range links {
		link.Close()
		link.disconnect()
	}
	// The switch forwards marks through the closed agent until reconcile replaces or removes it.
	i.target.CloseAgent()
	i.record(eventlog.TracerEvent{Kind: eventlog.AgentStopped})
}

// record completes event with the time and the switch, and passes it to the ledger.
func (i *Injector) record(event eventlog.TracerEvent) {
	event.Time, event.Switch = i.config.Clock.Now(), i.config.SwitchID
	i.config.Ledger.RecordTracer(&event)
}
