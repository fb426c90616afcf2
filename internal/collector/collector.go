// Package collector connects an engine to the network: to the controllers, which assign its traces and commit their
// updates, and to the agents. It holds no durable state: a takeover is a start from the stored state.
package collector

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// Config configures a Collector.
type Config struct {
	// Address is the host:port at which controllers reach Handler.
	Address string
	// ControllerAddresses are the host:port of one or more controllers, which name the others.
	ControllerAddresses []string
	Credentials         *pki.Credentials
	Dialer              *net.Dialer
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Collector drives its share of the active traces.
type Collector struct {
	config      Config
	clockOrigin time.Time
	loop        eventLoop
	sessions    sessionSet
	monitor     supplyMonitor
	// ctx ends with Run, and tasks has every goroutine that Run then waits for.
	ctx   context.Context
	tasks sync.WaitGroup

	// The fields below belong to the event loop.
	engine *engine.Engine
	poller *poller
}

// New returns a Collector that does nothing until Run.
func New(config Config) *Collector {
	c := &Collector{config: config, clockOrigin: time.Now(), loop: eventLoop{wake: make(chan struct{}, 1)}}
	c.monitor.lagSignal = make(chan struct{}, 1)
	c.engine = engine.New(engine.Config{
		Now: c.now, NewID: rand.Uint64, Dial: c.startDial, GetLateTime: c.findLateTime, NoteProgress: c.noteProgress,
		MaxSocketCount: computeMaxSocketCount(),
		RecordLimit:    engine.DefaultRecordLimit, ContainsPanics: true, Logger: config.Logger, Registerer: config.Registerer,
	})
	return c
}

// Run drives traces until ctx ends.
func (c *Collector) Run(ctx context.Context) (err error) {
	if c.poller, err = newPoller(); err != nil {
		return err
	}
	defer c.poller.close()
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithCancel(ctx)
	for _, address := range slices.Compact(slices.Sorted(slices.Values(c.config.ControllerAddresses))) {
		c.tasks.Go(func() { c.keepSession(c.ctx, address, true) })
	}
	c.tasks.Go(func() { c.monitorSupply(c.ctx) })
	err = c.runLoop()
	cancel()
	c.tasks.Wait()
	c.loop.runPostedTasks() // They include the connections of the last dials.
	c.engine.Close()
	return err
}

func (c *Collector) now() time.Duration { return time.Since(c.clockOrigin) }
