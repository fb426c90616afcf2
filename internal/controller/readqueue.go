package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// maxReadsPerCaller leaves a quarter of the store's concurrent reads to the other callers.
const maxReadsPerCaller = 48

// readQueues makes a caller's flood of reads wait behind itself, and not ahead of other callers. The zero value is
// ready for use.
type readQueues struct {
	mutex          sync.Mutex // Guards queuesByCaller and the userCount of each queue.
	queuesByCaller map[string]*readQueue
}

type readQueue struct {
	slots chan struct{}
	// userCount counts the reads that have a slot or wait for one.
	userCount int
}

// startRead waits for a slot of the caller of ctx. The returned context ends after timeout, which includes that wait. Unless
// there is an error, the caller must call finish.
func (q *readQueues) startRead(ctx context.Context, timeout time.Duration) (readContext context.Context, finish func(), err error) {
	caller, _ := auth.FromContext(ctx)
	queue := q.addUsers(caller.Name, 1)
	readContext, cancel := context.WithTimeout(ctx, timeout)
	select {
	case queue.slots <- struct{}{}:
		return readContext, func() {
			cancel()
			<-queue.slots
			q.addUsers(caller.Name, -1)
		}, nil
	case <-readContext.Done():
		cancel()
		q.addUsers(caller.Name, -1)
		// The earlier reads may be waiting for a lost quorum, so the client must try another controller.
		return nil, nil, fmt.Errorf("%w: %d earlier reads of this caller have not finished", store.ErrUnavailable, maxReadsPerCaller)
	}
}

// addUsers keeps a queue only while it has users.
func (q *readQueues) addUsers(caller string, change int) *readQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuesByCaller == nil {
		q.queuesByCaller = map[string]*readQueue{}
	}
	queue := q.queuesByCaller[caller]
	if queue == nil {
		queue = &readQueue{slots: make(chan struct{}, maxReadsPerCaller)}
		q.queuesByCaller[caller] = queue
	}
	if queue.userCount += change; queue.userCount == 0 {
		delete(q.queuesByCaller, caller)
	}
	return queue
}
