// Package agent is the part of hoptrace that runs inside a virtual switch. It marks a capped sample of a flow, logs
// marked packets, and serves the records and watermarks to collectors.
//
// A switch implements Datapath, calls the packet hooks (the Arrive, Leave and Discard methods), and runs Serve.
// For an unmarked packet the hooks allocate nothing and never wait. For a marked one they wait for no I/O, and for no
// work that grows with the number of traces. When a buffer is full, records are discarded and declared as a gap; packets are never affected.
package agent

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// ProtocolVersion is the version of the agent protocol that this package speaks.
const ProtocolVersion = 2

// yieldInterval is the number of steps after which a long loop lets the hooks take the mutex.
const yieldInterval = 32

// The defaults of Config.
const (
	DefaultMaxBufferBytes      = 256 << 20
	DefaultMaxTraceCount       = 65536
	DefaultMaxTraceRecordCount = 65536
	DefaultMaxMarksPerSecond   = 50000
	DefaultMaxProbesPerSecond  = 500
	DefaultMaxFlowCounterCount = 131072
	DefaultRetention           = 15 * time.Minute
)

// Config configures an Agent. Only Datapath is required; a zero limit selects its default.
type Config struct {
	Datapath Datapath
	// Clock defaults to NewSystemClock().
	Clock Clock
	// Signer makes the agent mark only for grants that a controller has signed. Set it to the switch's agenttls.Server.
	// Without it, the holder of a collector's key can mark any flow without a cap.
	Signer Signer
	// ArmPerTrace installs a log rule for each trace. By default the agent arms ahead: it keeps one standing log rule
	// for all tags, so that a trace waits only for its first hop. Set it if the datapath cannot match any mark. It adds
	// seconds to each wait; see journal/arming-ahead.md.
	ArmPerTrace bool
	// HooksAllPackets states that the datapath calls the hooks for every packet, marked or not and with or without a
	// rule, and sets Packet.TCPFlags. The agent then keeps flow counters, which show loss that the sample misses, and needs no CountRule. It is
	// off by default because a datapath that leaves out packets would show false loss; see journal/flow-counters.md.
	HooksAllPackets bool
	// ReportsDeliveriesFirst states that LeaveToPort returns before the answer to its packet can reach ArriveFromPort. With
	// HooksAllPackets, the agent then finds the replies of a traced flow by itself. Otherwise a collector asks for one
	// tuple at a time, which misses the first replies and most connections behind a NAT or a load balancer.
	ReportsDeliveriesFirst bool
	// CountsPrefixes states that Drain waits for all unmarked packets while Agent.HasPrefixCounter is true, and that a CountRule
	// makes the datapath call the hooks for all packets of its networks. A requested counter can then cover a flow from or to
	// many addresses. With Offload, it states that CountMatches covers Rule.FlowSelectors.
	CountsPrefixes bool
	// CountsDeliveries states that a CountRule with Rule.IsPort covers every packet that leaves for its port. HooksAllPackets implies it.
	// Without either, a wildcard with unmarked connections that ends at this switch gets no no_loss; see journal/delivery-counters.md.
	CountsDeliveries bool
	// MatchesAnyProtocol states that a SampleRule follows Selector.Matches also if Selector.IsAnyProtocol is set. Without it the
	// agent refuses such a sampler, because a datapath that compares Selector.Protocol would report an idle flow.
	MatchesAnyProtocol bool
	// KeepsUnmarkedVisits states that the datapath passes the Visit of an unmarked packet to its Leave hook too, and that Drain
	// waits for each packet with Visit.IsCounted while Agent.HasHopCounter is true. With HooksAllPackets, the agent then shows
	// which hop loses the unmarked connections of a wildcard. It is off by default because a datapath that passes the zero Visit
	// would show false loss; see journal/hop-counters.md.
	KeepsUnmarkedVisits bool
	// DefersHooks states that the datapath may call the hooks of a packet after it has forwarded that. A collector's release
	// then waits for a Drain, so that it discards no record that is still to come.
	DefersHooks bool
	// Offload is set for a datapath that marks and counts by itself. It overrides HooksAllPackets.
	Offload Offload
	// HasFingerprints states that the datapath describes each tunnel packet with Packet.Fingerprint or Packet.Fingerprinter, and
	// that Drain waits as Agent.KeepsFingerprints says. Without HooksAllPackets it must also accept a FingerprintRule. It is
	// off by default because an older datapath does neither. Without it at both ends, a link that loses some packets is not
	// named; see journal/fingerprint-rings.md.
	HasFingerprints bool
	// FingerprintRings is set, with HasFingerprints, for a datapath that keeps the rings by itself.
	FingerprintRings FingerprintRings
	// HasCompactMarks states, with HasFingerprints, that the datapath sets Packet.HasCompactMark while any LogRule is live, and that
	// each Drain waits for the packets which have it. It is off by default because an older datapath does neither. Without it,
	// no trace gets past a link that cannot carry the 16-byte mark; see journal/compact-mark.md.
	HasCompactMarks bool
	// EchoSender is optional. Without it, no link from the switch is named while a member of the receiver's failover group is unreachable.
	EchoSender EchoSender
	// AcceptsProbeProtocol states that the hooks see a packet with mark.ProbeProtocolType or mark.ProbeNextProtocol like any
	// other, and that each probe which the switch sends has that value. Without it, collectors take no probes from this switch,
	// and probes never name the link to it: an older datapath discards them unseen.
	AcceptsProbeProtocol bool
	// CountsDrops states that the datapath calls CountDrops for each packet that it drops, and NotePortChanges. It is off by default
	// because any other datapath would show a day without drops. Without it, `hoptrace drops` says unknown; see journal/drop-history.md.
	CountsDrops bool
	// CollectDrops is set for a datapath that counts drops by itself. The agent calls it, without a lock, before it reads the drop
	// history. It may block until it has passed all counts so far to tracer.CountDrops.
	CollectDrops func(tracer *Agent)
	// ReportsBacklog states that the datapath calls NoteReceiveBacklog for each queue that the cost of the hooks can fill. It is off by default
	// because an older datapath does not. Without it, any receive drop or long Packet.ReceiveDelay slows the marking: later, and also
	// behind a fixed limit of packets a second, where that does not help. See journal/overloaded-switches.md.
	ReportsBacklog bool
	// NewEpoch returns a nonzero value that this switch has never used, in earlier runs too. It defaults to 64
	// random bits.
	NewEpoch func() uint64
	// RecordMemory defaults to a new HeapMemory. Give the agent a recordfile.File, or a restart of the switch loses its
	// records, and healthy paths that start or end there are inconclusive.
	RecordMemory RecordMemory
	// HasPermanentMemory states that every earlier agent of this switch used RecordMemory, which no reboot or cleanup empties. It is off
	// by default because a file in /run does not meet that. Without it, late packets with the compact mark prove nothing for some
	// seconds after each start, because an earlier agent may have marked them; see journal/compact-attribution.md.
	HasPermanentMemory bool
	// DatapathUptime is for how long the datapath has been running without interruption when New is called. Set it if the
	// datapath outlives its agents. Without it, a restart of a flow's first or last hop withholds no_loss.
	DatapathUptime time.Duration
	// MaxBufferBytes bounds the memory of all record buffers and fingerprint rings together. The rings take at most a quarter.
	MaxBufferBytes int
	// MaxTraceCount bounds the number of traces that the agent keeps records for.
	MaxTraceCount int
	// MaxTraceRecordCount bounds the records kept for one trace. It is at most DefaultMaxTraceRecordCount.
	MaxTraceRecordCount int
	// MaxMarksPerSecond bounds the marks of all samplers together.
	MaxMarksPerSecond float64
	// MaxProbesPerSecond bounds the probes of all samplers together.
	MaxProbesPerSecond float64
	// MaxFlowCounterCount bounds the flow counters of all traces together. Further flows get none. It also bounds the
	// connections whose replies are watched, each of which counts twice.
	MaxFlowCounterCount int
	// Retention is how long records of the standing rule wait for a collector to subscribe. They then stay as an ended
	// epoch for a day, unless a running trace needs their memory.
	Retention time.Duration
}

// Stats is a snapshot of an agent's resource use.
type Stats struct {
	TraceCount           int
	FlowCounterCount     int
	SessionCount         int
	BufferBytes          int
	PeakBufferBytes      int
	RecordCount          uint64
	DiscardedRecordCount uint64
	MarkedPacketCount    uint64
	CorruptMarkCount     uint64
}

// Agent is the tracing state of one switch. Its methods are safe for concurrent use.
type Agent struct {
	config Config
	// flushOffset keeps the periodic flushes of different agents apart.
	flushOffset uint64
	startTime   time.Duration

	// The packet hooks read these without the mutex.
	samplerTable selectorTable[samplerFilter, samplerGroup]
	counterTable selectorTable[counterQualifier, matchCounts]
	flowCounters flowTable[flowCounter]
	connections  flowTable[connection]
	rings        ringTable
	// portHopCounters has ports as its scopes, and tunnelHopCounters networks.
	portHopCounters, tunnelHopCounters hopTable
	// requestCounters counts the packets that leave for a port, whose name is the qualifier, by their reversed tuples.
	requestCounters selectorTable[string, atomic.Uint64]
	// discardCounters counts the discarded packets of a network likewise.
	discardCounters selectorTable[string, atomic.Uint64]
	stalls          stallMonitor
	demand          demandPoller
	nextMarkTime    atomic.Int64
	receiveDrops    receiveDropLog
	load            loadMonitor
	drops           dropHistory

	// entryMutex lets only one caller other than a hook wait for mutex, so no hook waits behind thousands of timers.
	entryMutex       sync.Mutex
	waitingHookCount atomic.Int32
	// mutex guards the fields below and every trace, sampler, counter and session. No critical section does I/O or
	// encodes records.
	mutex         sync.Mutex
	deferredCalls []func()
	closed        bool
	// areOffersEnded is set by EndOffers.
	areOffersEnded bool
	// hasPredecessor is as in pb.HopStatus.
	hasPredecessor bool
	// isMemoryReleased is set when a later agent may use Config.RecordMemory.
	isMemoryReleased bool
	stepCount        int
	// prefetchSum keeps the compiler from removing the reads of prefetch.go.
	prefetchSum  int
	probes       probeQueue
	traces       map[mark.Tag]*trace
	endedEpochs  map[mark.Tag][]*endedEpoch
	chunks       chunkPool
	removals     removalHistory
	corruptMarks []corruptSpan
	held         heldVisits
	sentKeys     sentKeys
	// openFollowers has samplers that follow deliveries, and wait for untranslated replies.
	openFollowers map[followerKey][]*sampler
	sessions      []*Session
	addressChecks map[addressCheckKey]*addressCheck
	standingRule  installation
	flushGroups   map[time.Duration]*flushGroup
	lastRuleID    uint64
	stats         Stats
	// retainedTags has the tags whose ended epochs have outlived their lease, oldest first.
	retainedTags list.List
}

// New returns a running agent. Unless config.ArmPerTrace is set, it starts to install the standing rule from a timer.
func New(config Config) *Agent {
	if config.Clock == nil {
		config.Clock = NewSystemClock()
	}
	if config.NewEpoch == nil {
		config.NewEpoch = func() uint64 { return rand.Uint64() | 1 }
	}
	if config.RecordMemory == nil {
		config.RecordMemory = &HeapMemory{}
	}
	config.MaxBufferBytes = cmp.Or(config.MaxBufferBytes, DefaultMaxBufferBytes)
	config.MaxTraceCount = cmp.Or(config.MaxTraceCount, DefaultMaxTraceCount)
	config.MaxTraceRecordCount = min(cmp.Or(config.MaxTraceRecordCount, DefaultMaxTraceRecordCount), DefaultMaxTraceRecordCount)
	config.MaxMarksPerSecond = cmp.Or(config.MaxMarksPerSecond, DefaultMaxMarksPerSecond)
	config.MaxProbesPerSecond = cmp.Or(config.MaxProbesPerSecond, DefaultMaxProbesPerSecond)
	config.MaxFlowCounterCount = cmp.Or(config.MaxFlowCounterCount, DefaultMaxFlowCounterCount)
	config.HooksAllPackets = config.HooksAllPackets && config.Offload == nil
	config.ReportsDeliveriesFirst = config.ReportsDeliveriesFirst && config.HooksAllPackets
	config.HasCompactMarks = config.HasCompactMarks && config.HasFingerprints
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	a := &Agent{config: config, flushOffset: config.NewEpoch() * 0x9E3779B97F4A7C15 >> 8, traces: map[mark.Tag]*trace{}}
	a.endedEpochs, a.chunks.memory = map[mark.Tag][]*endedEpoch{}, config.RecordMemory
	a.recoverEpochs()
	a.flushGroups = map[time.Duration]*flushGroup{}
	a.startTime = a.now()
	a.removals.completeSince = a.startTime
	a.drops.startTime, a.drops.portChangesSince = a.startTime, a.startTime
	a.nextMarkTime.Store(int64(a.startTime - switchMarkBurst))
	a.probes.slotTime = a.startTime
	a.stalls.latest = &stall{start: a.startTime, end: a.startTime}
	a.stalls.packetTime.Store(int64(a.startTime))
	a.stalls.silenceEnd.Store(int64(a.startTime))
	a.stalls.silenceStart.Store(int64(a.startTime))
	if !config.ArmPerTrace {
		a.standingRule.rule = Rule{Kind: LogRule, FirstTag: 1, LastTag: mark.MaxTag}
		a.schedule(0, a.installStandingRule)
	}
	return a
}

// Close removes all rules, and leaves the records in Config.RecordMemory. The hooks do nothing afterwards, and sessions send nothing.
func (a *Agent) Close() {
	a.lock()
	a.closed = true
	a.unlock()
	a.growMemory()
	a.lock()
	defer a.unlock()
	a.isMemoryReleased = true
	a.visitTraces(func(t *trace) { a.removeTrace(t, false) })
	a.uninstallRule(&a.standingRule)
}

// Stats returns the agent's current resource use.
func (a *Agent) Stats() Stats {
	a.lock()
	defer a.unlock()
	stats := a.stats
	stats.TraceCount, stats.FlowCounterCount, stats.SessionCount = len(a.traces), a.flowCounters.entryCount, len(a.sessions)
	return stats
}

func (a *Agent) now() time.Duration { return a.config.Clock.Now() }

// lock takes the mutex for any caller but a packet hook.
func (a *Agent) lock() {
	a.entryMutex.Lock()
	defer a.entryMutex.Unlock()
	a.mutex.Lock()
}

// lockForHook takes the mutex for a marked packet.
func (a *Agent) lockForHook() {
	if !a.mutex.TryLock() {
		a.waitingHookCount.Add(1)
		a.mutex.Lock()
		a.waitingHookCount.Add(-1)
	}
}

// yield is called after each step of a loop whose length grows with the number of traces. It may release the mutex.
func (a *Agent) yield() {
	if a.stepCount++; a.stepCount%yieldInterval == 0 {
		a.releaseToHooks()
	}
}

// releaseToHooks releases the mutex and takes it again, after any hook that waits.
func (a *Agent) releaseToHooks() {
	// A sync.Mutex lets its last holder take it again for 1 ms before it serves a waiter.
	if a.unlock(); a.waitingHookCount.Load() > 0 {
		runtime.Gosched()
	}
	a.lock()
}

// unlock releases the mutex and then makes the calls that the critical section deferred.
func (a *Agent) unlock() {
	calls := a.deferredCalls
	a.deferredCalls = nil
	a.mutex.Unlock()
	for _, call := range calls {
		call()
	}
}

func (a *Agent) deferCall(call func()) { a.deferredCalls = append(a.deferredCalls, call) }

// schedule calls callback after delay with the mutex held, unless the agent is closed by then.
func (a *Agent) schedule(delay time.Duration, callback func()) Timer {
	return a.config.Clock.AfterFunc(delay, func() {
		a.lock()
		defer a.unlock()
		if !a.closed {
			callback()
		}
	})
}

// visitTraces calls visit for each trace that exists throughout the call. It releases the mutex between them. The
// order of tags keeps a simulation deterministic.
func (a *Agent) visitTraces(visit func(t *trace)) {
	traceCount := len(a.traces)
	a.unlock()
	tags := make([]mark.Tag, 0, traceCount)
	a.lock()
	for tag := range a.traces {
		tags = append(tags, tag)
		a.yield()
	}
	a.unlock()
	slices.Sort(tags)
	a.lock()
	for _, tag := range slices.Compact(tags) {
		if t := a.traces[tag]; t != nil {
			visit(t)
		}
		a.yield()
	}
}

// reserveBuffer accounts for size more bytes, and reports whether MaxBufferBytes allows them.
func (a *Agent) reserveBuffer(size int) bool {
	for a.stats.BufferBytes+size > a.config.MaxBufferBytes {
		if !a.evictRetainedRecords() {
			return false
		}
	}
	a.stats.BufferBytes += size
	a.stats.PeakBufferBytes = max(a.stats.PeakBufferBytes, a.stats.BufferBytes)
	return true
}

func stopTimer(timer *Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}
