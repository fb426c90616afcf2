package controller

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// traceFollower calls publish sequentially, and not after it has returned the decided trace or an error.
type traceFollower func(ctx context.Context, tag mark.Tag, publish func(*pb.WatchTraceResponse)) (*pb.Trace, error)

// sharedWatches runs one traceFollower for each trace that has streams. The zero value is ready for use.
type sharedWatches struct {
	mutex        sync.Mutex // Guards watchesByTag and the streamCount of each watch.
	watchesByTag map[mark.Tag]*sharedWatch
}

type sharedWatch struct {
	// started is closed at the first update. Until then, latest has neither a response nor an error.
	started     chan struct{}
	latest      atomic.Pointer[watchUpdate]
	streamCount int
	cancel      context.CancelFunc
	follower    sync.WaitGroup
}

// watchUpdate is the last one of its watch if it has an error or a verdict.
type watchUpdate struct {
	response *pb.WatchTraceResponse
	err      error
	// replaced is closed when there is a later update.
	replaced chan struct{}
}

func (w *sharedWatch) publish(response *pb.WatchTraceResponse, err error) {
	close(w.latest.Swap(&watchUpdate{response: response, err: err, replaced: make(chan struct{})}).replaced)
}

// join returns the watch of tag, which it starts with follow if there is none. The last call of leave stops it.
func (s *sharedWatches) join(tag mark.Tag, follow traceFollower) (watch *sharedWatch, leave func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watch = s.watchesByTag[tag]; watch == nil {
		watch = s.startLocked(tag, follow)
	}
	watch.streamCount++
	return watch, func() {
		s.mutex.Lock()
		watch.streamCount--
		isLast := watch.streamCount == 0
		if isLast {
			s.removeLocked(tag, watch)
		}
		s.mutex.Unlock()
		if isLast {
			watch.cancel()
			watch.follower.Wait()
		}
	}
}

func (s *sharedWatches) startLocked(tag mark.Tag, follow traceFollower) *sharedWatch {
	ctx, cancel := context.WithCancel(context.Background())
	watch := &sharedWatch{started: make(chan struct{}), cancel: cancel}
	watch.latest.Store(&watchUpdate{replaced: watch.started})
	if s.watchesByTag == nil {
		s.watchesByTag = map[mark.Tag]*sharedWatch{}
	}
	s.watchesByTag[tag] = watch
	watch.follower.Go(func() {
		trace, err := follow(ctx, tag, func(response *pb.WatchTraceResponse) { watch.publish(response, nil) })
		// A later stream starts a new watch, so that a stalled stream does not keep an error in effect.
		s.mutex.Lock()
		s.removeLocked(tag, watch)
		s.mutex.Unlock()
		watch.publish(&pb.WatchTraceResponse{Trace: trace}, err)
	})
	return watch
}

func (s *sharedWatches) removeLocked(tag mark.Tag, watch *sharedWatch) {
	if s.watchesByTag[tag] == watch {
		delete(s.watchesByTag, tag)
	}
}
