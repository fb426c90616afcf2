// Package commitservice is the side of a controller that collectors connect to. It streams to each the traces that it
// is to drive, checks the updates that it proposes, and commits them. Collectors have no other access to the store.
package commitservice

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// overdueDelay is how long after its deadline a trace without a verdict is overdue.
	overdueDelay = time.Minute
	// maxClockWaitCount is the number of own heartbeats after which the clock does without the peers that are silent.
	maxClockWaitCount = 5
)

// Config configures a Service.
type Config struct {
	Store   *store.Store
	Running *store.RunningTraces
	// Name is this controller's, and Address the host:port at which collectors reach ServeCollector.
	Name, Address string
	// SwitchDownAfter defaults to ownership.DefaultSwitchDownAfter.
	SwitchDownAfter time.Duration
	// SwitchMarkBudget is Tick.switch_mark_budget.
	SwitchMarkBudget float64
	// ListMemberNames returns the controllers that belong to the cluster. It is nil with an external store.
	ListMemberNames func() []string
	// Credentials sign grants and verify receipts.
	Credentials *pki.Credentials
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service follows the active traces and the heartbeats of all controllers. It is safe for concurrent use.
type Service struct {
	config      Config
	metrics     *metrics
	clockOrigin time.Time
	runID       uint64
	// ctx ends with Run, which then waits for sessionGroup.
	ctx          context.Context
	cancel       context.CancelFunc
	sessionGroup sync.WaitGroup
	// clockSettled is closed once the cluster's time is known. No session is served before that.
	clockSettled     chan struct{}
	progressRequests chan struct{}
	backlog          atomic.Pointer[ownership.Backlog]
	// outageRequests wakes sendOutages. notices is nil before the first list of outages.
	outageRequests chan struct{}
	notices        atomic.Pointer[map[mark.Tag][]*pb.Uncertainty]

	// healthMutex guards health. A pass over the switches of a dead zone takes tens of milliseconds, in which the log must still be
	// applied, so nothing waits for healthMutex while it holds mutex.
	healthMutex sync.Mutex
	health      *ownership.SwitchHealth

	mutex  sync.Mutex // Guards the fields below, and those of each session that say so.
	traces map[mark.Tag]*activeTrace
	// traces has every write up to revision. revisionChanged, unless it is nil, is closed by the next change.
	revision        int64
	revisionChanged chan struct{}
	membership      *ownership.Membership
	upgrade         upgradeProgress
	availability    ownership.Availability
	clock           ownership.ClusterClock
	isClockSettled  bool
	collectors      []*pb.CollectorStatus
	heartbeatError  error
	// unservedCount is the number of own heartbeats in a row at which no collector was live.
	unservedCount int
	// liveNames are the names of collectors. table ranks ownerNames, those of them that own traces.
	liveNames, ownerNames []string
	table                 *ownership.Table
	sessions              []*session
	// reportBudgets has the bytes that each collector with a session may still send, by its name.
	reportBudgets map[string]*semaphore.Weighted
}

type activeTrace struct {
	ownership.Trace
	stored *store.ActiveTrace
	// locatedNICs is nil until a collector has looked them up.
	locatedNICs *locatedNICs
}

// New returns a Service that does nothing until Run.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	s := &Service{
		config: config, clockOrigin: time.Now(), runID: rand.Uint64(), clockSettled: make(chan struct{}), progressRequests: make(chan struct{}, 1),
		traces: map[mark.Tag]*activeTrace{}, reportBudgets: map[string]*semaphore.Weighted{}, table: ownership.NewTable(nil),
		outageRequests: make(chan struct{}, 1), health: ownership.NewSwitchHealth(cmp.Or(config.SwitchDownAfter, ownership.DefaultSwitchDownAfter)),
	}
	s.backlog.Store(&ownership.Backlog{})
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.membership, s.metrics = ownership.NewMembership(s.runID), newMetrics(s)
	return s
}

// Run follows the store, through Config.Running, until ctx ends. It must be called once.
func (s *Service) Run(ctx context.Context) error {
	var heartbeats sync.WaitGroup
	err := s.config.Running.Run(ctx, store.ActiveWatch{
		HandleTrace: s.handleTrace, HandleHeartbeat: s.handleHeartbeat, Advance: s.advanceRevision, ProgressRequests: s.progressRequests,
		HandleListing: sync.OnceFunc(func() {
			heartbeats.Go(s.sendHeartbeats)
			heartbeats.Go(s.endUnservedTraces)
			heartbeats.Go(s.sendOutages)
		}),
	})
	s.mutex.Lock()
	s.cancel() // Under the mutex, so that no session joins sessionGroup later.
	s.mutex.Unlock()
	heartbeats.Wait()
	s.sessionGroup.Wait()
	return err
}

func (s *Service) now() time.Duration { return time.Since(s.clockOrigin) }

// GetTime returns the cluster's time; see ownership.ClusterClock. Just after the start it waits for the other controllers.
func (s *Service) GetTime(ctx context.Context) (time.Time, error) {
	select {
	case <-s.clockSettled:
	case <-ctx.Done():
		return time.Time{}, kv.WrapContextError(ctx)
	}
	return s.EstimateTime(), nil
}

// EstimateTime is GetTime without its wait.
func (s *Service) EstimateTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getTimeLocked()
}

func (s *Service) getTimeLocked() time.Time {
	clusterTime, _ := s.clock.GetTime(s.now(), s.config.GetWallTime())
	return clusterTime
}

// computeSubmitTimeLocked moves a submission to the monotonic clock, so that no later step of a wall clock changes its age.
func (s *Service) computeSubmitTimeLocked(submitTime time.Time) time.Duration {
	const maxAge = 365 * 24 * time.Hour
	return s.now() - min(max(0, s.getTimeLocked().Sub(submitTime)), maxAge)
}

func (s *Service) handleTrace(tag mark.Tag, stored *store.ActiveTrace) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if trace := s.traces[tag]; stored == nil {
		delete(s.traces, tag)
	} else {
		if trace == nil {
			trace = &activeTrace{Trace: ownership.Trace{SubmitTime: s.computeSubmitTimeLocked(stored.SubmitTime)}}
			s.traces[tag] = trace
		}
		trace.stored, trace.Version, trace.WriteID, trace.EncodedPlan, trace.State = stored, stored.Version, stored.WriteID, stored.EncodedPlan, stored.State
	}
	trace := s.getTraceLocked(tag)
	for _, session := range s.sessions {
		if session.subscription != nil {
			session.subscription.NoteChange(tag, trace)
		}
	}
}

// getTraceLocked returns nil if the trace is not active.
func (s *Service) getTraceLocked(tag mark.Tag) *ownership.Trace {
	if trace := s.traces[tag]; trace != nil {
		return &trace.Trace
	}
	return nil
}

// advanceRevision follows each response of the watch, so the changes of one batch go out in one message.
func (s *Service) advanceRevision(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.revision = revision; s.revisionChanged != nil {
		close(s.revisionChanged)
		s.revisionChanged = nil
	}
	for _, session := range s.sessions {
		if session.subscription != nil && session.subscription.HasChanges() {
			session.wakeWriter()
		}
	}
}

// waitUntilCurrent returns when s has every write that was committed before the call. A collector that comes from
// another controller is then never handed a state older than its own.
func (s *Service) waitUntilCurrent(ctx context.Context) error {
	response, err := s.config.Store.Read(ctx)
	if err != nil {
		return err
	}
	for isFirst := true; ; isFirst = false {
		s.mutex.Lock()
		isCurrent := s.revision >= response.Header.GetRevision() && s.isClockSettled
		if s.revisionChanged == nil {
			s.revisionChanged = make(chan struct{})
		}
		changed := s.revisionChanged
		s.mutex.Unlock()
		if isCurrent {
			return nil
		}
		if isFirst {
			signal(s.progressRequests)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// CountOverdueTraces returns the number of traces that have no verdict overdueDelay after their deadline.
func (s *Service) CountOverdueTraces() (overdueCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.now()
	for _, trace := range s.traces {
		if s.isClockSettled && !trace.State.GetDecided() && now > trace.SubmitTime+trace.stored.Deadline+overdueDelay {
			overdueCount++
		}
	}
	return overdueCount
}
