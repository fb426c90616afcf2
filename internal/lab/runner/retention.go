package runner

import (
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/history"
)

// recoveryPeriod is how long after the end of its fault a node may still be starting or catching up.
const recoveryPeriod = 10 * time.Second

// resubmitTraces repeats each submission. The checker finds a second trace, or another verdict, in the replies.
func (w *workload) resubmitTraces() {
	callers := map[*history.Trace]*client.Client{}
	for index, record := range w.history.Traces {
		callers[record] = w.getCaller(w.judgedTraces[index])
	}
	w.forEachTrace(func(ctx context.Context, record *history.Trace, traceID string) {
		ctx, cancel := context.WithTimeout(ctx, gracePeriod)
		defer cancel()
		if _, err := callers[record].CreateTrace(ctx, record.Request, record.IdempotencyKey); err != nil {
			w.addProblem("the idempotency key of %s (%s) could not be used again: %v", record.Name, traceID, err)
		}
	})
}

func (l *Lab) reportRefusalsWithoutFault() {
	l.mutex.Lock()
	refusals := listRefusalsWithoutFault(&l.history)
	l.mutex.Unlock()
	if len(refusals) > 0 {
		l.addProblem("%d submissions were refused while no node had a fault, such as: %s", len(refusals), refusals[0].Error)
	}
}

func listRefusalsWithoutFault(run *history.History) (refusals []history.Call) {
	for _, trace := range run.Traces {
		for _, call := range trace.Calls {
			if call.Method == history.CreateTrace && call.Status == history.StatusRefused && !slices.ContainsFunc(run.NodeFaults, func(fault *history.NodeFault) bool {
				return fault.Overlaps(call.CallTime.Add(-recoveryPeriod), call.ReturnTime)
			}) {
				refusals = append(refusals, call)
			}
		}
	}
	return refusals
}

// sampleBucketUsage counts the S3-compatible server among the controllers, whose work it takes over.
func (l *Lab) sampleBucketUsage() {
	if usage, found := l.Cluster.SampleBucketUsage(); found {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.history.Usage = append(l.history.Usage,
			history.Usage{Time: l.getTime(), Role: history.Controller, Node: "bucket", CPUSeconds: usage.CPUSeconds, RSSBytes: usage.RSSBytes})
	}
}
