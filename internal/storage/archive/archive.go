// Package archive moves finished traces out of etcd, and reads traces wherever they are.
//
// The archive is a log of traces, cut into segments. A trace passes these steps, each of which survives a crash:
//
//  1. It finishes in etcd.
//  2. A segment with it becomes durable in an objects.Store.
//  3. The manifest in etcd lists that segment, which gives the trace its position.
//  4. Each controller adds it to its index.
//  5. One transaction deletes its keys and raises the removed position above it.
//
// Invariant: a trace is in etcd unless its position is below the removed position. An index that reaches that position
// therefore completes every read of etcd, and a creation is conditional on it. Every change of the manifest is a
// compare-and-swap, so two controllers that archive at once waste work and lose nothing. See journal/archive-layout.md.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Defaults for the fields of Config.
const (
	DefaultRetention    = 30 * 24 * time.Hour
	DefaultMinFreeBytes = 1 << 30
)

const (
	defaultInterval = time.Second
	// stepTimeout bounds a step that moves one batch, and rewriteTimeout one that moves a whole segment.
	stepTimeout    = 20 * time.Second
	rewriteTimeout = 5 * time.Minute
	// readerCacheSize bounds the directories in memory. That of a large segment has 250 KB.
	readerCacheSize      = 64
	maxIncidentCallCount = 2
	lossIntervalCount    = 60
)

// Config configures an Archive. Store, Objects, Name and Directory are required.
type Config struct {
	Store   *store.Store
	Objects objects.Store
	// EarlierCopies, if it is set, has segments from before Objects was a bucket. The local ones are moved there.
	EarlierCopies *objects.Replicated
	// IsPeerListUnknown is set if EarlierCopies does not reach the other controllers.
	IsPeerListUnknown bool
	// Name is this controller's.
	Name string
	// Directory holds the index and temporary files.
	Directory string
	// Retention is how long a trace is kept after its verdict. EvidenceRetention may be shorter.
	Retention, EvidenceRetention time.Duration
	// New traces are refused while half of the controllers have less than MinFreeBytes on their disks.
	MinFreeBytes int64
	// CompactsHistory lets the archive compact etcd, which it must not do to one that others use.
	CompactsHistory bool
	// WebhookCursorNames has the cursors that a restore must invalidate, whether or not the empty store has them yet.
	WebhookCursorNames []string
	// Interval is the time between two segments. The other periods of the background work are multiples of it.
	Interval   time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Archive is safe for concurrent use. It serves only while Run runs.
type Archive struct {
	config  Config
	store   *store.Store
	logger  *slog.Logger
	index   *index.Index
	readers *lru.Cache[string, *segment.Reader]
	metrics *metrics
	clock   *store.RetentionClock
	// clockReading is nil unless this controller has advanced clock since it became the archiver.
	clockReading atomic.Pointer[store.ClockReading]

	view observable[view]
	// progressRequests asks the watch to bring view up to date.
	progressRequests chan struct{}
	// coverage is the state of the index once that is known to match the manifest.
	coverage      observable[pb.IndexState]
	incidentSlots chan struct{}

	files   fileSource
	listing fileListing
	// lostSegments have no intact copy, and replaceableSegments wait for rebuildSegment.
	lostSegments, replaceableSegments nameSet
	// failedReads has a failedRead by file name, and rejectedSubstitutes has substitutions as keys.
	failedReads, rejectedSubstitutes sync.Map
	// retiredNames has the segments that this controller has seen leave the manifest.
	retiredNames *lru.Cache[string, struct{}]
	// unlistedDiskBytes and unlistedBucketBytes are the sizes of the files that the last sweeps have kept beside the segments.
	unlistedDiskBytes, unlistedBucketBytes atomic.Int64
	// uncopiedSegmentCount is the result of runBucketComparisons.
	uncopiedSegmentCount atomic.Uint64

	report atomic.Pointer[pb.ArchiveNode]
	// copies is nil until the local files have been compared with the manifest.
	copies                          observable[copyStatus]
	isUploading, hasNoLocalFiles    atomic.Bool
	archivingFailure, indexingError atomic.Pointer[failure]
	// failedPosition is the end of the archive at archivingFailure.
	failedPosition atomic.Uint64

	lossMutex                   sync.Mutex // Guards the times of confirmLoss.
	firstLossTime, lastLossTime time.Time
}

type failure struct {
	text string
	time time.Time
}

// Open opens the index. The caller must call Run, which closes it.
func Open(config Config) (*Archive, error) {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.EvidenceRetention = cmp.Or(config.EvidenceRetention, config.Retention)
	config.Interval, config.Logger = cmp.Or(config.Interval, defaultInterval), cmp.Or(config.Logger, slog.Default())
	if config.Retention < 0 || config.EvidenceRetention < 0 || config.EvidenceRetention > config.Retention {
		return nil, fmt.Errorf("the retention is %s and that of evidence %s, expected positive durations, the second at most the first", config.Retention, config.EvidenceRetention)
	}
	opened, err := index.Open(filepath.Join(config.Directory, "index"), config.Logger)
	if err != nil {
		return nil, fmt.Errorf("open the archive's index: %w", err)
	}
	readers, _ := lru.New[string, *segment.Reader](readerCacheSize) // It fails only for a size below 1.
	retiredNames, _ := lru.New[string, struct{}](retiredNameCount)
	a := &Archive{
		config: config, store: config.Store, logger: config.Logger, index: opened, readers: readers, clock: config.Store.NewRetentionClock(),
		progressRequests: make(chan struct{}, 1), incidentSlots: make(chan struct{}, maxIncidentCallCount),
		files: newFileSource(config), listing: fileListing{slot: make(chan struct{}, 1)}, retiredNames: retiredNames,
	}
	if config.EarlierCopies != nil {
		files, err := config.EarlierCopies.Local.List()
		a.hasNoLocalFiles.Store(err == nil && !hasSegments(files))
		a.isUploading.Store(!a.hasNoLocalFiles.Load())
	}
	a.metrics = newMetrics(a)
	return a, nil
}

// Run does the background work until ctx ends. It must be called once.
func (a *Archive) Run(ctx context.Context) {
	defer a.index.Close()
	var goroutines sync.WaitGroup
	for _, run := range []func(context.Context){a.followStore, a.runReports, a.runIndexer, a.runIndexMerges, a.runArchiver, a.runRemovals, a.runRetentionClock, a.runRewrites, a.runCompactions, a.runRepairs, a.runScrubs, a.runLossRechecks, a.runRebuilds, a.runBucketComparisons, a.removeObsoleteKeys} {
		goroutines.Go(func() { run(ctx) })
	}
	for _, location := range a.listLocations() {
		goroutines.Go(func() { a.runSweeps(ctx, location) })
		goroutines.Go(func() { a.runSurvivorExpiry(ctx, location) })
		goroutines.Go(func() { a.runFailedRestoreSweeps(ctx, location) })
	}
	goroutines.Wait()
}

// repeat calls step with the current view every interval, and at once while step has more to do. It logs an error when
// the step starts to fail.
func (a *Archive) repeat(ctx context.Context, activity string, interval, timeout time.Duration, step func(context.Context, *view) (hasMore bool, err error)) {
	for isFailing := false; ; {
		current, err := a.view.waitUntil(ctx, func(current *view) bool { return current.head != nil })
		if err != nil {
			return
		}
		startTime := time.Now()
		stepContext, cancel := context.WithTimeout(ctx, timeout)
		hasMore, err := step(stepContext, current)
		cancel()
		if err != nil && !isFailing && ctx.Err() == nil && !errors.Is(err, store.ErrRestoreIncomplete) {
			a.logger.Warn("a task of the archive failed, and is retried", "task", activity, "error", err)
		}
		if isFailing = err != nil; isFailing || !hasMore {
			contexttime.Sleep(ctx, max(interval-time.Since(startTime), interval/10))
		}
	}
}

// nameSet is a set of segment names that is safe for concurrent use.
type nameSet struct {
	mutex sync.Mutex // Guards names.
	names map[string]bool
}

// set reports whether it changed the set.
func (s *nameSet) set(name string, isMember bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasMember := s.names[name]
	if s.names == nil {
		s.names = map[string]bool{}
	}
	if s.names[name] = true; !isMember {
		delete(s.names, name)
	}
	return wasMember != isMember
}

func (s *nameSet) list() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.names))
}

func (s *nameSet) has(info *pb.Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.names) > 0 && s.names[segment.FormatName(info)]
}
