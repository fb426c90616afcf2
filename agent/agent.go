// Package agent is the part of hoptrace that runs inside a virtual switch. It marks a capped sample of a flow, logs
// marked packets, and serves the records and watermarks to collectors.
//
// A switch implements Datapath, calls the packet hooks (the Arrive, Leave and Discard methods), and runs Serve.
// For an unmarked packet the hooks take no lock, allocate nothing and never block. When a buffer is full, records
// are discarded and declared as a gap; packets are never affected.
package agent

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/mark"
)

// The defaults of Config.
const (
	DefaultMaxBufferBytes      = 256 << 20
	DefaultMaxTraceCount       = 65536
	DefaultMaxTraceRecordCount = 65536
	DefaultMaxMarksPerSecond   = 50000
	DefaultRetention           = 15 * time.Minute
)

// Config configures an Agent. Only Datapath is required; a zero limit selects its default.
type Config struct {
	Datapath Datapath
	// Clock defaults to NewSystemClock().
	Clock Clock
	// ArmPerTrace installs a log rule for each trace. By default the agent arms ahead: it keeps one standing log rule
	// for all tags, so that a trace waits only for its first hop. Set it if the datapath cannot match any mark. It adds
	// seconds to each wait; see journal/arming-ahead.md.
	ArmPerTrace bool
	// NewEpoch returns a nonzero value that this switch has never used, in earlier runs too. It defaults to 64
	// random bits.
	NewEpoch func() uint64
	// RecordMemory defaults to a new HeapMemory. Give the agent a recordfile.File, or a restart of the switch loses its
	// records, and healthy paths that start or end there are inconclusive.
	RecordMemory RecordMemory
	// MaxBufferBytes bounds the memory of all record buffers together.
	MaxBufferBytes int
	// MaxTraceCount bounds the number of traces that the agent keeps records for.
	MaxTraceCount int
	// MaxTraceRecordCount bounds the records kept for one trace. It is at most DefaultMaxTraceRecordCount.
	MaxTraceRecordCount int
	// MaxMarksPerSecond bounds the marks of all samplers together.
	MaxMarksPerSecond float64
	// Retention is how long records of the standing rule wait for a collector to subscribe.
	Retention time.Duration
}

// Stats is a snapshot of an agent's resource use.
type Stats struct {
	TraceCount           int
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
	samplerTable        flowTable
	counterTable        flowTable
	demand              demandPoller
	nextMarkTime        atomic.Int64
	receiveDropCount    atomic.Uint64
	lastReceiveDropTime atomic.Int64

	// mutex guards the fields below and every trace, sampler, counter and session. No critical section does I/O or
	// encodes records.
	mutex         sync.Mutex
	deferredCalls []func()
	closed        bool
	traces        map[mark.Tag]*trace
	endedEpochs   map[mark.Tag][]*endedEpoch
	chunks        chunkPool
	removals      removalHistory
	corruptMarks  []corruptSpan
	standingRule  installation
	flushGroups   map[time.Duration]*flushGroup
	lastRuleID    uint64
	stats         Stats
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
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	a := &Agent{config: config, flushOffset: config.NewEpoch() * 0x9E3779B97F4A7C15 >> 8, traces: map[mark.Tag]*trace{}}
	a.endedEpochs, a.chunks.memory = map[mark.Tag][]*endedEpoch{}, config.RecordMemory
	a.recoverEpochs()
	a.flushGroups = map[time.Duration]*flushGroup{}
	a.startTime = a.now()
	a.removals.completeSince = a.startTime
	a.nextMarkTime.Store(int64(a.now() - switchMarkBurst))
	if !config.ArmPerTrace {
		a.standingRule.rule = Rule{Kind: LogRule, FirstTag: 1, LastTag: mark.MaxTag}
		a.schedule(0, a.installStandingRule)
	}
	return a
}

// Close removes all rules, and leaves the records in Config.RecordMemory. The hooks do nothing afterwards, and sessions send nothing.
func (a *Agent) Close() {
	a.mutex.Lock()
	defer a.unlock()
	a.closed = true
	for _, trace := range a.listTraces() {
		a.removeTrace(trace, false)
	}
	a.uninstallRule(&a.standingRule)
}

// Stats returns the agent's current resource use.
func (a *Agent) Stats() Stats {
	a.mutex.Lock()
	defer a.unlock()
	stats := a.stats
	stats.TraceCount = len(a.traces)
	return stats
}

func (a *Agent) now() time.Duration { return a.config.Clock.Now() }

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
		a.mutex.Lock()
		defer a.unlock()
		if !a.closed {
			callback()
		}
	})
}

// listTraces returns the traces in order of tag, which keeps a simulation deterministic.
func (a *Agent) listTraces() []*trace {
	return slices.SortedFunc(maps.Values(a.traces), func(left, right *trace) int { return cmp.Compare(left.tag, right.tag) })
}

// reserveBuffer accounts for size more bytes, and reports whether MaxBufferBytes allows them.
func (a *Agent) reserveBuffer(size int) bool {
	if a.stats.BufferBytes+size > a.config.MaxBufferBytes {
		return false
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
