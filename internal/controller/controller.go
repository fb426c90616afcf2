// Package controller serves the public API: it validates and resolves requests, admits traces and reads verdicts.
package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curiocloud/hoptrace/internal/controller/commitservice"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// storeTimeout bounds the store operations of one request. The client then retries, on any controller.
const storeTimeout = 5 * time.Second

// Config configures a Controller. Only Store, Archive and Limits are required.
type Config struct {
	Store *store.Store
	// Archive serves all reads of traces. The caller runs it.
	Archive *archive.Archive
	Limits  Limits
	// Name is this controller's, and StoreAddress the host:port at which collectors reach ServeCollector.
	Name, StoreAddress string
	// SwitchDownAfter, ListMemberNames and GetWallTime are as in commitservice.Config.
	SwitchDownAfter time.Duration
	ListMemberNames func() []string
	GetWallTime     func() time.Time
	// Credentials sign grants and verify receipts.
	Credentials *pki.Credentials
	// Version is reported by GetStatus.
	Version    string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Audit      *auth.AuditLog
	// CollectorClient reaches collectors at https://<progress address>. Without it, WatchTrace sends no progress.
	CollectorClient *http.Client
	// ListControllers is called by GetStatus.
	ListControllers func(context.Context) []*pb.ControllerStatus
}

// Controller implements TraceService and InventoryService. Each method takes the caller from its context, as
// auth.NewContext puts it there, and checks the caller's role.
type Controller struct {
	config  Config
	store   *store.Store
	archive *archive.Archive
	running *store.RunningTraces
	commits *commitservice.Service
	metrics *metrics
	// importSlot admits one import at a time, because each is held in memory.
	importSlot  chan struct{}
	checkCount  atomic.Int32
	submissions submissionLimiter
	tenantLoad  tenantLoad
	retries     retrySchedule
	// streams limits the calls of WatchTrace, and waits those of GetTrace that wait.
	streams, waits *waiterLimiter
	verdictStreams *waiterLimiter
	watches        sharedWatches
	reads          readQueues
	switchLabels   atomic.Pointer[cachedLabels]
	// dropRequestCount is the number of running calls of ListDrops.
	dropRequestCount atomic.Int32
	// stopped is closed when Run returns, and ends the calls that wait.
	stopped chan struct{}
}

var (
	_ hoptracev1connect.TraceServiceHandler     = (*Controller)(nil)
	_ hoptracev1connect.InventoryServiceHandler = (*Controller)(nil)
)

// New validates config. The Controller admits traces only while Run runs.
func New(config Config) (*Controller, error) {
	if config.Store == nil || config.Archive == nil {
		return nil, errors.New("the controller's Store or Archive is nil")
	}
	if err := config.Limits.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	c := &Controller{
		config: config, store: config.Store, archive: config.Archive, running: config.Store.NewRunningTraces(),
		importSlot: make(chan struct{}, 1), submissions: submissionLimiter{limit: maxSubmissionCount}, stopped: make(chan struct{}),
		streams:        newWaiterLimiter("streams", maxStreamsPerCaller),
		verdictStreams: newWaiterLimiter("streams of verdicts", maxVerdictStreamsPerCaller),
		waits:          newWaiterLimiter("waiting calls", config.Limits.MaxRunningTraces+maxWaitersPerTrace),
	}
	c.commits = commitservice.New(commitservice.Config{
		Store: config.Store, Running: c.running, Name: config.Name, Address: config.StoreAddress, SwitchDownAfter: config.SwitchDownAfter,
		ListMemberNames: config.ListMemberNames, Credentials: config.Credentials, GetWallTime: config.GetWallTime, Logger: config.Logger, Registerer: config.Registerer,
		SwitchMarkBudget: float64(config.Limits.MaxSwitchMarksPerSecond),
	})
	config.Store.SetClusterClock(c.commits.EstimateTime)
	c.metrics = newMetrics(c)
	return c, nil
}

// Run follows the store and removes unused inventory data until ctx ends, and then returns nil. It must be called once.
func (c *Controller) Run(ctx context.Context) error {
	defer close(c.stopped)
	runContext, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { c.runCleanup(runContext) })
	goroutines.Go(func() { c.followInventory(runContext) })
	err := c.commits.Run(runContext)
	cancel()
	goroutines.Wait()
	if errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

// ServeCollector is commitservice.Service.ServeCollector.
func (c *Controller) ServeCollector(connection net.Conn, name string) {
	c.commits.ServeCollector(connection, name)
}
