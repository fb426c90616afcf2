package runner

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	pollInterval     = 200 * time.Millisecond
	progressInterval = 15 * time.Second
	// gracePeriod is how long after its deadline a verdict, and after its period an attachment, may still finish.
	gracePeriod = time.Minute
	readTimeout = time.Second
	// recentEventCount is the number of latest acknowledgements and verdicts from which readers choose a trace.
	recentEventCount  = 256
	finalReaderCount  = 256
	storeSizeInterval = 5 * time.Second
	// expiryMargin is how long before the earliest end of its retention a trace is read no more.
	expiryMargin = 10 * time.Second
)

// workload is the clients of one run.
type workload struct {
	*Lab
	onVerdict func(*topology.Trace, *pb.Trace)
	// stopFlows ends flows whose traces have their verdicts.
	stopFlows func([]*topology.Flow) error
	// waitForFaults, unless it is nil, returns when the faults that precede a judged trace are in effect.
	waitForFaults func(*topology.Trace)
	// readers has one client for each controller.
	readers []*client.Client
	// callers has the client of each of the scenario's callers by name.
	callers     map[string]*client.Client
	bulkCallers bulkCallers
	// finalReadDeadline is gracePeriod after the last final read that was answered, in lab time.
	finalReadDeadline atomic.Int64

	stateMutex sync.Mutex // Guards the fields below.
	// traceIDs has an element for each judged trace, which is empty until the trace is acknowledged.
	traceIDs []string
	// events holds an index into traceIDs for each acknowledgement and each verdict.
	events []int
	// finishedCounts counts the traces of each flow that need its packets no more.
	finishedCounts                  map[*topology.Flow]int
	finishedFlows                   []*topology.Flow
	acknowledgedCount, verdictCount int
}

func newWorkload(lab *Lab, onVerdict func(*topology.Trace, *pb.Trace)) (*workload, error) {
	w := &workload{Lab: lab, onVerdict: onVerdict, finishedCounts: map[*topology.Flow]int{}, callers: map[string]*client.Client{}}
	w.stopFlows = lab.stopFlows
	for _, server := range lab.ListServers() {
		reader, err := lab.newClient([]string{server}, lab.Cluster.Token, readTimeout)
		if err != nil {
			return nil, err
		}
		w.readers = append(w.readers, reader)
	}
	for _, caller := range lab.options.Scenario.Clients.Callers {
		token, err := lab.Cluster.ReadCallerToken(caller.Name)
		if err != nil {
			return nil, err
		}
		if w.callers[caller.Name], err = lab.newClient(lab.ListServers(), token, 0); err != nil {
			return nil, err
		}
	}
	for _, planned := range lab.Plan.Traces {
		if planned.IsUnjudged {
			continue
		}
		lab.judgedTraces, w.traceIDs = append(lab.judgedTraces, planned), append(w.traceIDs, "")
		lab.history.Traces = append(lab.history.Traces, &history.Trace{
			Name: planned.Name, IdempotencyKey: client.NewIdempotencyKey(), Request: planned.BuildRequest(),
			Groups: planned.Flow.ReportGroups, Tenant: planned.Flow.Tenant,
			Flows: planned.Flow.Traffic, Paths: planned.Flow.Paths, StaleInventory: planned.StaleInventory,
		})
	}
	return w, nil
}

func (w *workload) close() {
	for _, reader := range w.readers {
		reader.Close()
	}
	for _, caller := range w.callers {
		caller.Close()
	}
}

// getCaller returns the client that submits planned.
func (w *workload) getCaller(planned *topology.Trace) *client.Client {
	return cmp.Or(w.callers[planned.Flow.Group.Caller], w.api)
}

// submitTraces submits each trace at its time, whatever has become of the earlier ones, and returns when all have
// their verdicts or have timed out.
func (w *workload) submitTraces() {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	defer w.bulkCallers.close()
	for _, reader := range w.readers {
		w.repeat(ctx, time.Duration(float64(time.Second)/w.options.Scenario.Clients.ReadsPerSecond), func() { w.readRecentTrace(ctx, reader) })
	}
	w.watchIncidents(ctx)
	w.repeat(w.ctx, pollInterval, w.stopFinishedFlows)
	w.repeat(ctx, progressInterval, func() {
		w.stateMutex.Lock()
		defer w.stateMutex.Unlock()
		w.logf("%d of %d traces acknowledged, %d with a verdict", w.acknowledgedCount, len(w.Plan.Traces), w.verdictCount)
	})
	w.repeat(ctx, storeSizeInterval, func() { w.sampleStoreSize(ctx) })
	var clients sync.WaitGroup
	judgedCount := 0
	for _, planned := range w.Plan.Traces {
		index := judgedCount
		switch {
		case !w.sleepUntil(ctx, planned.SubmitTime):
		case planned.IsUnjudged:
			clients.Go(func() { w.driveUnjudgedTrace(planned) })
		default:
			judgedCount++
			clients.Go(func() { w.driveJudgedTrace(index) })
		}
	}
	clients.Wait()
}

func (w *workload) sampleStoreSize(ctx context.Context) {
	if status, err := w.api.GetStatus(ctx); err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.history.StoreSizes = append(w.history.StoreSizes, history.StoreSize{Time: w.getTime(), Bytes: status.GetStoreSizeBytes()})
	}
}

func (w *workload) driveJudgedTrace(index int) {
	if w.waitForFaults != nil {
		w.waitForFaults(w.judgedTraces[index])
	}
	record := w.history.Traces[index]
	ctx := withRecord(w.ctx, record)
	noteEvent := func(traceID string) {
		w.stateMutex.Lock()
		defer w.stateMutex.Unlock()
		w.traceIDs[index], w.events = traceID, append(w.events, index)
	}
	decided := w.driveTrace(ctx, singleCaller{w.getCaller(w.judgedTraces[index])}, w.judgedTraces[index], record.Request, record.IdempotencyKey, noteEvent)
	if decided == nil {
		return
	}
	noteEvent(decided.GetId())
	// The trace may have expired by the end of the run.
	if settings := &w.options.Scenario.Cluster; settings.Retention != 0 && w.sleepUntil(ctx, w.clock.Now()+settings.AttachmentPeriod) {
		w.readFinalTrace(ctx, record, decided.GetId(), w.clock.Now()+w.computeTimeout(0))
	}
}

func (w *workload) driveUnjudgedTrace(planned *topology.Trace) {
	record := history.UnjudgedTrace{SubmitTime: w.getTime()}
	var caller traceCaller = singleCaller{w.getCaller(planned)}
	if w.options.Scenario.Clients.UsesBulk {
		caller = w.bulkCallers.getCaller(w.ctx, w.getCaller(planned))
	}
	decided := w.driveTrace(w.ctx, caller, planned, planned.BuildRequest(), client.NewIdempotencyKey(), func(string) { record.AcknowledgementTime = w.getTime() })
	if decided != nil {
		record.VerdictTime, record.Outcome = w.getTime(), decided.GetVerdict().GetOutcome()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Unjudged = append(w.history.Unjudged, record)
}

// driveTrace submits request, calls onAcknowledged with the trace's ID, and returns the trace with its verdict or nil.
func (w *workload) driveTrace(ctx context.Context, caller traceCaller, planned *topology.Trace, request *pb.TraceRequest, idempotencyKey string, onAcknowledged func(string)) *pb.Trace {
	config := &planned.Flow.Group.Trace
	defer w.finishTrace(planned.Flow)
	createContext, cancelCreate := context.WithTimeout(ctx, w.computeTimeout(config.Deadline))
	defer cancelCreate()
	created, err := caller.CreateTrace(createContext, request, idempotencyKey, true)
	if err != nil {
		if classifyError(err) != history.StatusRefused || !w.options.Scenario.Clients.AllowRefusals {
			w.addProblem("%s was not acknowledged: %v", planned.Name, err)
		}
		return nil
	}
	onAcknowledged(created.GetId())
	w.stateMutex.Lock()
	w.acknowledgedCount++
	w.stateMutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, w.computeTimeout(config.Deadline))
	defer cancel()
	if config.CancelAfter != 0 {
		w.background.Go(func() {
			if w.sleepUntil(ctx, planned.SubmitTime+config.CancelAfter) {
				_, _ = w.getCaller(planned).CancelTrace(ctx, created.GetId()) // The history has the result.
			}
		})
	}
	decided, err := caller.WaitForVerdict(ctx, created)
	if err != nil {
		return nil // The checker reports the missing verdict.
	}
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	w.verdictCount++
	if w.onVerdict != nil {
		w.onVerdict(planned, decided)
	}
	return decided
}

// computeTimeout returns how long from now a client waits for something that is due in duration.
func (w *workload) computeTimeout(duration time.Duration) time.Duration {
	now := w.clock.Now()
	return extendOverOutages(w.Plan.Faults.Actions, now, duration+gracePeriod) - now
}

// extendOverOutages returns when timeout has passed since startTime, and since the end of each fault of controllers
// and collectors that begins before then. A fault without an end extends nothing.
func extendOverOutages(actions []*topology.Action, startTime, timeout time.Duration) time.Duration {
	endTime := startTime + timeout
	for index := 0; index < len(actions); index++ {
		if action := actions[index]; action.Fault.IsControlPlaneFault() && action.Start < endTime && action.End > endTime-timeout {
			endTime, index = action.End+timeout, -1
		}
	}
	return endTime
}

func (w *workload) finishTrace(traced *topology.Flow) {
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	if w.finishedCounts[traced]++; w.finishedCounts[traced] == traced.Group.Trace.Count {
		w.finishedFlows = append(w.finishedFlows, traced)
	}
}

func (w *workload) stopFinishedFlows() {
	w.stateMutex.Lock()
	finished := w.finishedFlows
	w.finishedFlows = nil
	w.stateMutex.Unlock()
	if err := w.stopFlows(finished); err != nil {
		w.fail(err)
	}
}

func (l *Lab) stopFlows(flows []*topology.Flow) error {
	batch := l.switches.newBatch()
	l.mutex.Lock()
	for _, stopped := range flows {
		l.stoppedFlows[stopped] = true
		for _, part := range stopped.Traffic {
			update := batch.getUpdate(part.Switch)
			update.StopFlows = append(update.StopFlows, part.ID)
		}
	}
	l.mutex.Unlock()
	return batch.send(l.ctx)
}

// readRecentTrace prefers the trace that changed last, which a stale controller would most likely get wrong.
func (w *workload) readRecentTrace(ctx context.Context, reader *client.Client) {
	w.stateMutex.Lock()
	if len(w.events) == 0 {
		w.stateMutex.Unlock()
		return
	}
	index := w.events[len(w.events)-1-rand.IntN(2)*rand.IntN(min(len(w.events), recentEventCount))]
	traceID := w.traceIDs[index]
	w.stateMutex.Unlock()
	if !w.mayHaveExpired(index) {
		_, _ = reader.GetTrace(withRecord(ctx, w.history.Traces[index]), traceID, false) // The history has the result.
	}
}

// readFinalTraces reads each trace with its evidence once its attachment has finished, and then from each controller.
func (w *workload) readFinalTraces() {
	attachmentEnd := w.clock.Now() + w.computeTimeout(w.options.Scenario.Cluster.AttachmentPeriod)
	w.forEachTrace(func(ctx context.Context, record *history.Trace, traceID string) {
		w.readFinalTrace(ctx, record, traceID, attachmentEnd)
	})
	for index, node := range w.Cluster.ListActiveNodes(cluster.Controller) {
		// A controller that is still down is given up after its first failure.
		ctx, giveUp := context.WithCancel(w.ctx)
		w.forEachTrace(func(_ context.Context, record *history.Trace, traceID string) {
			// A verdict that appears only after the final read is missing, not changed.
			if ctx.Err() != nil || record.Final.GetVerdict() == nil {
				return
			}
			if _, err := w.readers[index].GetTrace(withRecord(ctx, record), traceID, false); classifyError(err) == history.StatusUnknown {
				giveUp()
			}
		})
		if ctx.Err() != nil && w.ctx.Err() == nil {
			w.logf("%s did not answer the final reads", node.Name)
		}
		giveUp()
	}
}

// readFinalTrace reads a trace with its evidence until its attachment has finished, or until endTime. A read
// waits for its answer beyond that while the cluster answers others, because a trace without one counts as lost.
func (w *workload) readFinalTrace(ctx context.Context, record *history.Trace, traceID string, endTime time.Duration) {
	for {
		readContext, cancel := context.WithTimeout(ctx, max(readTimeout, max(endTime, time.Duration(w.finalReadDeadline.Load()))-w.clock.Now()))
		trace, err := w.api.GetTrace(readContext, traceID, true)
		cancel()
		if err == nil {
			record.Final = trace
			w.finalReadDeadline.Store(int64(w.clock.Now() + gracePeriod))
		}
		if trace.GetVerdict() == nil || trace.GetAttachmentFinished() || w.clock.Now() > endTime || !w.sleepUntil(ctx, w.clock.Now()+pollInterval) {
			return
		}
	}
}

// mayHaveExpired reports whether the retention of the judged trace with index may end before a read of it does.
func (w *workload) mayHaveExpired(index int) bool {
	retention := w.options.Scenario.Cluster.Retention
	return retention != 0 && w.clock.Now() > w.judgedTraces[index].SubmitTime+retention-expiryMargin
}

// forEachTrace calls read for each acknowledged trace that has not expired, from several goroutines.
func (w *workload) forEachTrace(read func(ctx context.Context, record *history.Trace, traceID string)) {
	var group errgroup.Group
	group.SetLimit(finalReaderCount)
	for index, record := range w.history.Traces {
		if traceID := w.traceIDs[index]; traceID != "" {
			group.Go(func() error {
				if !w.mayHaveExpired(index) {
					read(withRecord(w.ctx, record), record, traceID)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No goroutine fails.
}

// waitForUnacknowledgedTraces gives a trace that was stored just as its client timed out the time that an acknowledged one has.
func (w *workload) waitForUnacknowledgedTraces() {
	var deadline time.Duration
	for index, planned := range w.judgedTraces {
		if w.traceIDs[index] == "" && !w.history.Traces[index].IsRefused() {
			deadline = max(deadline, planned.Flow.Group.Trace.Deadline)
		}
	}
	for endTime := w.clock.Now() + w.computeTimeout(deadline); deadline > 0 && w.clock.Now() < endTime; {
		ctx, cancel := context.WithTimeout(w.ctx, gracePeriod)
		status, err := w.api.GetStatus(ctx)
		cancel()
		if err == nil && status.GetRunningTraceCount() == 0 || !w.sleepUntil(w.ctx, w.clock.Now()+pollInterval) {
			return
		}
	}
}

// listTraces returns every stored trace.
func (w *workload) listTraces() ([]history.ListedTrace, error) {
	const pageSize = 1000
	var listed []history.ListedTrace
	for request := (&pb.ListTracesRequest{PageSize: pageSize}); ; {
		ctx, cancel := context.WithTimeout(w.ctx, gracePeriod)
		page, err := w.api.ListTraces(ctx, request)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("list the traces: %w", err)
		}
		for _, trace := range page.GetTraces() {
			listed = append(listed, history.ListedTrace{TraceID: trace.GetId(), Name: trace.GetRequest().GetNote(), HasVerdict: trace.GetVerdict() != nil})
		}
		if request = (&pb.ListTracesRequest{PageSize: pageSize, PageToken: page.GetNextPageToken()}); request.GetPageToken() == "" {
			return listed, nil
		}
	}
}
