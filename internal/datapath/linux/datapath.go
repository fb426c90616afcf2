// Package linux runs a hoptrace agent on a Linux host, with eBPF programs around the kernel's unmodified datapath.
// docs/linux.md describes its use.
//
// The programs of package hooks mark, count and report. This package offers them the marks of package agent, and turns
// their events into records. A packet's fate is recorded only if the kernel has shown it; any other is a gap.
package linux

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// datapath is the agent.Datapath and the agent.Offload of the host. One goroutine reads events, one runs rounds,
// one refreshes, one explains drops, one checks names, and some measure paths.
type datapath struct {
	config *config
	logger *slog.Logger
	clock  kernelClock
	hooks  *hooks.Hooks
	events *hooks.EventReader
	tracer *agent.Agent
	view   atomic.Pointer[hostView]
	// hasMissedPort is set when a collector has asked for an unknown port, which OVN may have renamed, or a port has a new name.
	hasMissedPort atomic.Bool
	portNames     *portNameChecks
	// usesTCIndex is the state of the hooks. mayEraseOriginal is set if a tc filter can then mirror a packet and erase its slot.
	usesTCIndex, mayEraseOriginal atomic.Bool
	// nftables is nil with --nftables=false, or if the host lacks nftables.
	nftables    *nftrace.Monitor
	connections connectionTable
	// carrier is the nftrace.Carrier of the installed tables.
	carrier atomic.Uint32
	// wake starts a round, and ruleChanges a refresh.
	wake, ruleChanges chan struct{}
	unprovenCount     prometheus.Counter
	limitations       atomic.Pointer[[]*pb.Limitation]

	// These have mutexes of their own, which are never held during a call of the agent.
	rules       ruleTable
	counters    counterTable
	tracepoints tracepointUse
	paths       *pathmtu.Table
	ovnReader   ovn.Reader
	drops       dropCollector
	senders     agentprocess.SenderTable
	outages     agentprocess.OutageLog

	liveness        livenessChecks
	lifetimeFilters *lifetimeFilters
	// flushMutex is held during a flush of events.
	flushMutex sync.Mutex

	drainMutex sync.Mutex // Guards drains.
	drains     []drainRequest

	visitMutex   sync.Mutex // Guards visits, their content, and the fields below. It is held during calls of the agent's hooks.
	visits       map[[mark.Size]byte]*visit
	heldSends    map[mark.Tag][]heldSend
	forwarding   forwardingDatabase
	portReadings portReadings
	// completeTime is a time up to which all events have been handled.
	completeTime time.Duration

	// Only runRefreshes uses these.
	topology                    topology
	markReaders                 nftrace.MarkReaderFinder
	multipathPeerCount          int
	receiveDropCount            uint64
	refreshWarning, markWarning warning
	// needsReconfiguration is set until Open vSwitch has been asked to apply a rate limit that the agent had blocked.
	needsReconfiguration bool

	explanations explanationQueue
	// Only runExplanations uses these.
	explainer                     ovn.Explainer
	explainWarning, ruleIDWarning warning

	// Only runRounds uses these. lostEventTime is the end of the last gap for lost events.
	lostEventCount uint64
	lostEventTime  time.Duration
	// unfollowedCompactCount is the number of compact marks without an event for which a gap has been declared.
	unfollowedCompactCount uint64
}

// run serves collectors until ctx ends or the host is unsupported. The programs end with it, and forwarding goes on.
func run(ctx context.Context, c *config, process *agentprocess.Process) (err error) {
	d := &datapath{
		config: c, logger: process.Logger, wake: make(chan struct{}, 1), liveness: livenessChecks{wake: make(chan struct{}, 1)},
		visits: map[[mark.Size]byte]*visit{},
		rules:  newRuleTable(), heldSends: map[mark.Tag][]heldSend{}, counters: counterTable{entries: map[uint64]*counterEntry{}},
		ovnReader: ovn.Reader{Host: c.ovnHost, SwitchID: process.GetSwitchID()},
		explainer: ovn.Explainer{Host: c.ovnHost, NorthboundAddresses: c.northboundAddresses}, explanations: newExplanationQueue(),
		portNames: newPortNameChecks(),
		markReaders: nftrace.MarkReaderFinder{
			SocketMarkMask: c.socketMarkMask, UsesOVN: c.usesOVN, SafeInterfaces: c.markSafeInterfaces, OwnFilterNames: []string{bpf.FallbackFilterName, hooks.ProbeFilterName},
		},
		ruleChanges: make(chan struct{}, 1),
	}
	d.view.Store(&hostView{})
	lock, err := lockNamespace()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.removeObsoleteFilters(); err != nil {
		return err
	}
	if d.topology, err = d.readTopology(ctx); err != nil {
		return err
	}
	if d.hooks, err = hooks.Load(hooks.Config{SocketMarkMask: c.socketMarkMask, RingBytes: c.ringKiB << 10, FingerprintCount: c.fingerprintCount, ReportsUpcalls: c.usesOVN, FollowsUnknownSources: c.usesOVN}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.hooks.Close()) }()
	if d.markReaders.OwnProgramIDs, err = d.listOwnProgramIDs(); err != nil {
		return err
	}
	d.paths = pathmtu.NewTable(pathmtu.Config{MinMTU: int(c.minUnderlayMTU), Now: d.clock.Now, StorePath: d.hooks.SetPeer, Logger: d.logger})
	d.lifetimeFilters = newLifetimeFilters(d.clock.Now, d.hooks.SetFilteredLifetimes)
	if d.events, err = d.hooks.NewEventReader(); err != nil {
		return err
	}
	d.checkMarkReaders(ctx)
	if c.usesNFTables {
		if d.nftables, err = nftrace.Open(ctx, c.socketMarkMask, d.chooseCarrier()); err != nil {
			d.logger.Warn("a drop by nftables will have no rule", "error", err)
		} else {
			defer func() { err = errors.Join(err, d.nftables.Close(context.WithoutCancel(ctx))) }()
			d.useCarrier(d.chooseCarrier())
		}
	}
	defer d.detachInterfaces()
	topologyError := d.applyTopology()
	if errors.Is(topologyError, ovn.ErrUnsupportedHost) || len(d.view.Load().underlays) == 0 {
		return topologyError
	}
	d.refreshLimitations(topologyError)
	d.registerMetrics(process.Registry)
	agentConfig := agent.Config{
		Datapath: d, Offload: d, DefersHooks: true, CountsPrefixes: true, CountsDeliveries: true, MatchesAnyProtocol: true, AcceptsProbeProtocol: true, HasFingerprints: true, FingerprintRings: d,
		HasCompactMarks: true, Clock: d.clock, DatapathUptime: d.clock.Now(),
	}
	if err := d.startDropHistory(ctx, &agentConfig); err != nil {
		return err
	}
	return process.Serve(ctx, agentConfig, func(ctx context.Context, tracer *agent.Agent) error {
		d.tracer = tracer
		return d.runDatapath(ctx, process.GetListenPort())
	})
}

// runDatapath returns when ctx ends or a task fails. The events are read for longer than the other tasks run, so that each
// mark that was taken gets its records.
func (d *datapath) runDatapath(ctx context.Context, listenPort uint16) error {
	eventContext, stopEvents := context.WithCancel(context.WithoutCancel(ctx))
	readers, eventContext := errgroup.WithContext(eventContext)
	readers.Go(func() error { return d.readEvents(eventContext) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-eventContext.Done():
			return context.Cause(eventContext)
		case <-ctx.Done():
			d.tracer.EndOffers()
			return nil
		}
	})
	// A round must not abandon its flush, whose end the next one would take for its own.
	group.Go(func() error { return d.runRounds(ctx, eventContext) })
	group.Go(func() error { return d.runLivenessChecks(ctx, eventContext) })
	group.Go(func() error { return d.runRefreshes(ctx) })
	group.Go(func() error { return nftrace.WatchChanges(ctx, func() { sendSignal(d.ruleChanges) }) })
	group.Go(func() error { return d.runExplanations(ctx) })
	group.Go(func() error { return d.runConnectionChecks(ctx, listenPort) })
	group.Go(func() error { return d.runPortNameChecks(ctx) })
	group.Go(func() error { return d.paths.Run(ctx) })
	group.Go(func() error { return d.lifetimeFilters.runTests(ctx) })
	group.Go(func() error { return d.runKeyExpiry(ctx) })
	group.Go(func() error { return d.runDropCollections(ctx) })
	err := group.Wait()
	if d.flushEvents(eventContext) == nil {
		d.tracer.EndOffers()
	}
	stopEvents()
	_ = readers.Wait() // The group has had any earlier failure.
	return err
}

// readEvents also empties the socket of nftables, which has several messages for each event and would overflow while a round
// waits for a grace period or for nft.
func (d *datapath) readEvents(ctx context.Context) error {
	const eventsPerRead = 16
	eventCount := 0
	return d.events.Run(ctx, func(event *hooks.Event) {
		if eventCount++; d.nftables != nil && eventCount%eventsPerRead == 0 {
			_ = d.nftables.ReadVerdicts() // The next round reports a failure.
		}
		d.handleEvent(event)
	})
}

func (d *datapath) registerMetrics(registry *prometheus.Registry) {
	factory := promauto.With(registry)
	addGauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: agentprocess.MetricPrefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge("ports", "Ports with hooks.", func() int { return len(d.view.Load().portIndexes) })
	addGauge("peers", "Switches with which marks are exchanged.", func() int { return len(d.view.Load().peerAddresses) })
	addGauge("flow_counters", "Flow counters in the kernel.", func() int { return int(d.hooks.CountFlowCounters()) })
	addGauge("tracepoints_attached", "1 while the programs of the tracepoints run.", func() int { return map[bool]int{true: 1}[d.isObserving()] })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: agentprocess.MetricPrefix + "lost_events_total", Help: "Events that found the kernel's buffer full."},
		func() float64 { return float64(d.hooks.CountLostEvents()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: agentprocess.MetricPrefix + "unfollowed_compact_marks_total", Help: "Compact marks whose arrival is a gap."},
		func() float64 { return float64(d.hooks.CountUnfollowedCompactMarks()) })
	d.unprovenCount = factory.NewCounter(prometheus.CounterOpts{
		Name: agentprocess.MetricPrefix + "unproven_packets_total", Help: "Marked packets whose fate the kernel did not show.",
	})
}

// kernelClock is CLOCK_MONOTONIC, on which the programs date their events.
type kernelClock struct{}

func (kernelClock) Now() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic("read CLOCK_MONOTONIC: " + err.Error())
	}
	return time.Duration(now.Nano())
}

func (kernelClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	return time.AfterFunc(delay, callback)
}

// warning logs a failure that recurs only when its text changes.
type warning struct{ lastText string }

func (w *warning) report(ctx context.Context, logger *slog.Logger, message string, err error) {
	if err == nil {
		w.lastText = ""
	} else if err.Error() != w.lastText && ctx.Err() == nil {
		w.lastText = err.Error()
		logger.Warn(message, "error", err)
	}
}
