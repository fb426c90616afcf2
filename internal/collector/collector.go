// Package collector runs the tracers of the traces that this node owns, and connects them to the store and the agents.
// It holds no durable state: a takeover is a start from the stored state.
package collector

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/mark"
)

// Config configures a Collector.
type Config struct {
	Name string
	// Address is the host:port at which controllers reach Handler.
	Address string
	Store   *store.Store
	Dialer  *net.Dialer
	// BuildAgentTLSConfig returns the configuration that authenticates the agent of switchID.
	BuildAgentTLSConfig func(switchID string) *tls.Config
	// AfterRevocation is pki.Credentials.AfterRevocation.
	AfterRevocation func(certificate *x509.Certificate, callback func()) (stop func())
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Collector drives its share of the active traces.
type Collector struct {
	config       Config
	metrics      *metrics
	clockOrigin  time.Time
	runningCount atomic.Int64
	loop         eventLoop
	// ctx ends with Run, and tasks has every goroutine that Run then waits for.
	ctx   context.Context
	tasks sync.WaitGroup

	// The fields below belong to the event loop.
	poller      *poller
	traces      map[mark.Tag]*activeTrace
	links       map[string]*link
	admission   admissionControl
	driverCount int
	liveNames   []string
}

// activeTrace is what every collector keeps about every active trace, so that it can take over without a read.
type activeTrace struct {
	stored *store.ActiveTrace
	// submitTime is on this collector's monotonic clock.
	submitTime time.Duration
	// driver is nil unless this collector drives the trace.
	driver *driver
}

// New returns a Collector that does nothing until Run.
func New(config Config) *Collector {
	c := &Collector{
		config: config, clockOrigin: time.Now(), loop: eventLoop{wake: make(chan struct{}, 1)},
		traces: map[mark.Tag]*activeTrace{}, links: map[string]*link{},
	}
	c.metrics = newMetrics(config.Registerer, func() float64 { return float64(c.runningCount.Load()) })
	return c
}

// Run drives traces until ctx ends.
func (c *Collector) Run(ctx context.Context) (err error) {
	if c.poller, err = newPoller(); err != nil {
		return err
	}
	defer c.poller.close()
	var group *errgroup.Group
	group, c.ctx = errgroup.WithContext(ctx)
	group.Go(func() error { return c.runLoop(c.ctx) })
	group.Go(func() error {
		return c.config.Store.WatchActiveTraces(c.ctx, func(tag mark.Tag, stored *store.ActiveTrace) {
			c.loop.post(func() { c.applyTraceChange(tag, stored) })
		})
	})
	group.Go(func() error {
		self := store.Member{Name: c.config.Name, ProgressAddress: c.config.Address, CountRunningTraces: func() int { return int(c.runningCount.Load()) }}
		return c.config.Store.RunMembership(c.ctx, self, func(liveNames []string) { c.loop.post(func() { c.applyMembership(liveNames) }) })
	})
	err = group.Wait()
	c.tasks.Wait()
	c.loop.runPostedTasks() // They include the connections of the last dials.
	c.applyMembership(nil)
	for _, l := range c.links {
		l.disconnect()
	}
	return err
}

// startTask runs task, which may block, on a goroutine that Run waits for.
func (c *Collector) startTask(task func()) {
	c.tasks.Go(func() {
		growStack()
		task()
	})
}

// growStack gives the goroutine a stack of 16 KiB while it has no frames to copy. A handshake or a write would
// otherwise double it three times, which took 3% of a collector's CPU.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}

func (c *Collector) now() time.Duration { return time.Since(c.clockOrigin) }

func (c *Collector) applyTraceChange(tag mark.Tag, stored *store.ActiveTrace) {
	active := c.traces[tag]
	if stored == nil {
		if active != nil && active.driver != nil {
			active.driver.handleState(nil, 0)
		}
		delete(c.traces, tag)
		return
	}
	if active == nil {
		active = &activeTrace{submitTime: c.now() - estimateAge(stored, time.Now())}
		c.traces[tag] = active
	}
	active.stored = stored
	if active.driver != nil {
		active.driver.handleState(stored.State, stored.Version)
	}
	c.reconcileOwnership(tag, active)
}

func (c *Collector) applyMembership(liveNames []string) {
	c.liveNames = liveNames
	for tag, active := range c.traces {
		c.reconcileOwnership(tag, active)
	}
	c.config.Logger.Info("live collectors changed", "names", liveNames, "running_trace_count", c.runningCount.Load())
}

// reconcileOwnership starts or stops the driver of a trace. The first collector in rank drives it, and the second
// one too if the first cannot reach a switch.
func (c *Collector) reconcileOwnership(tag mark.Tag, active *activeTrace) {
	rank := slices.Index(store.RankCollectors(tag, c.liveNames), c.config.Name)
	shouldDrive := rank == 0 || (rank == 1 && active.stored.State.GetNeedsSecondDriver())
	switch {
	case shouldDrive && active.driver == nil:
		active.driver = startDriver(c, active.stored, active.submitTime)
	case !shouldDrive && active.driver != nil:
		active.driver.stop()
		active.driver = nil
	}
}
