package archive_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var (
	archivedCount  = flag.Int("archived-count", 200_000, "archived traces in BenchmarkReads")
	archivedPeriod = flag.Duration("archived-period", 29*24*time.Hour, "the period in which they were submitted")
	keptDirectory  = flag.String("archived-directory", "", "keeps the archive for further runs with the same count and period")
	readCount      = flag.Int("read-count", 400, "reads of each kind of list")
	readSeed       = flag.Uint64("read-seed", 1, "chooses the traces and the filters that are read")
	arrivalRate    = flag.Float64("arrival-rate", 5000, "new traces a second during the reads")
)

const (
	firstBenchmarkTag     = 1 << 32
	benchmarkRecordsCount = 8192
	// One archived trace in lateTraceSpacing has run for lateTraceDuration, so that the archive is not in order of tag.
	lateTraceSpacing  = 50
	lateTraceDuration = 10 * time.Minute
	// arrivingTraceDuration is the time from the submission of a new trace to its verdict.
	arrivingTraceDuration = 2 * time.Second
)

// drawSkewed returns a number below count with a probability that falls as 1/number.
func drawSkewed(random *rand.Rand, count int) int {
	return int(math.Pow(float64(count+1), random.Float64())) - 1
}

// generateTrace returns the same trace for the same number. Of 100,000 tenants the first has 6% of the traces. 60% of the
// verdicts have a loss site: a third at one of 600 gateways, the others at a VM's own rule, of which there are millions.
func generateTrace(number int) (store.NewTrace, *pb.TraceUpdate) {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	tenant := drawSkewed(random, 100_000)
	vm := tenant*30 + random.IntN(30)
	submission := newSubmission(fmt.Sprint("vm-", vm), fmt.Sprint("tenant-", tenant), fmt.Sprint("ticket ", number, " word", drawSkewed(random, 2000)))
	submission.Submitter = fmt.Sprint("user-", drawSkewed(random, 300))
	update := newVerdictUpdate(true, 300)
	switch kind := random.IntN(10); {
	case kind < 2:
		update = newVerdictUpdate(true, 300, newHopSite(fmt.Sprint("gateway-", drawSkewed(random, 600))))
	case kind < 6:
		site := newHopSite(fmt.Sprint("host-", vm%40_000))
		site.Drop = &pb.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: fmt.Sprint("group-", tenant), RuleId: fmt.Sprint(random.IntN(20))}
		update = newVerdictUpdate(true, 300, site)
		update.Verdict.Outcome = pb.Outcome_denied
	}
	flow := &pb.Flow{Protocol: "tcp", SourceAddress: fmt.Sprint("10.0.1.", vm%250), DestinationAddress: "10.0.2.9", SourcePort: new(random.Uint32N(65536))}
	for hop, direction := uint32(0), update.Verdict.Directions[0]; hop < 6; hop++ {
		direction.Nodes = append(direction.Nodes, &pb.PathNode{
			SwitchId: fmt.Sprint("host-", random.IntN(40_000)), HopIndex: hop, ArrivedCount: 300, LeftCount: 300, FlowIn: flow, FlowOut: flow,
		})
	}
	return submission, update
}

// archivedTraces says which tag and time each archived trace of the benchmark has.
type archivedTraces struct{ endTime time.Time }

// getTag leaves gaps as three controllers do, which each take a block of tags a second.
func (archivedTraces) getTag(number int) mark.Tag {
	spacing := max(1, min(3*layout.TagBlockSize*int(archivedPeriod.Seconds()) / *archivedCount, layout.TagBlockSize))
	return mark.Tag(firstBenchmarkTag + number*spacing)
}

func (a archivedTraces) getTime(number int) time.Time {
	return a.endTime.Add(-time.Duration(float64(*archivedPeriod) * (1 - float64(number)/float64(*archivedCount))))
}

// generateRecord returns a trace that has its verdict when the trace verdictNumber is submitted.
func (a archivedTraces) generateRecord(number, verdictNumber int) store.Record {
	submission, update := generateTrace(number)
	stored := submission.BuildStored()
	stored.SubmitTime = timestamppb.New(a.getTime(number))
	return store.Record{
		Trace: &pb.ArchivedTrace{
			Tag: uint64(a.getTag(number)), Trace: []byte(layout.EncodeMessage(stored)),
			VerdictTime: timestamppb.New(a.getTime(verdictNumber)), Verdict: []byte(layout.EncodeMessage(update.GetVerdict())),
		},
		Evidence: &pb.ArchivedEvidence{Evidence: []byte(layout.EncodeMessage(update.GetEvidence()))},
	}
}

// generateRecords returns the traces that finish while those from first to end - 1 are submitted.
func (a archivedTraces) generateRecords(first, end int) (records []store.Record) {
	delay := int(float64(*archivedCount)*lateTraceDuration.Seconds()/archivedPeriod.Seconds()) / lateTraceSpacing * lateTraceSpacing
	for number := first; number < end; number++ {
		isLate := number%lateTraceSpacing == 0
		if isLate && number >= delay {
			records = append(records, a.generateRecord(number-delay, number))
		}
		if !isLate || number+delay >= *archivedCount {
			records = append(records, a.generateRecord(number, number))
		}
	}
	return records
}

// drawQuery returns one to five filters. Each takes its value from the trace number, or with mixesTraces from a trace of its own.
func (a archivedTraces) drawQuery(random *rand.Rand, number int, mixesTraces bool) (query index.Query) {
	for range 1 + random.IntN(5) {
		if mixesTraces {
			number = random.IntN(*archivedCount)
		}
		submission, update := generateTrace(number)
		summary := index.Summarize(0, submission.BuildStored())
		index.AddVerdict(summary, a.getTime(number), update.GetVerdict())
		// The distance to a bound is anything from one trace to the whole archive.
		distance := 1 + drawSkewed(random, *archivedCount)
		switch random.IntN(13) {
		case 0:
			query.VM = summary.VM + []string{"", "/" + summary.NIC}[random.IntN(2)]
		case 1:
			query.NIC = summary.NIC
		case 2:
			query.NoteWords = append(query.NoteWords, summary.NoteWords[random.IntN(len(summary.NoteWords))])
		case 3:
			query.Tenant = summary.Tenant
		case 4:
			query.Submitter = summary.Submitter
		case 5:
			for _, switchID := range summary.SwitchIDs {
				query.SwitchID = switchID
			}
		case 6:
			query.AllowedTenants = []string{summary.Tenant}
			for range drawSkewed(random, 100) {
				query.AllowedTenants = append(query.AllowedTenants, fmt.Sprint("tenant-", drawSkewed(random, 100_000)))
			}
		case 7:
			query.Outcome = summary.Outcome
		case 8:
			for _, share := range summary.Incidents {
				query.IncidentKeys = []uint64{share.GetKey()}
			}
		case 9:
			query.Since = a.getTime(number - distance)
		case 10:
			query.Until = a.getTime(number + distance)
		case 11:
			query.VerdictSince = a.getTime(number - distance)
		case 12:
			query.BeforeTag = uint64(a.getTag(number + distance))
		}
	}
	return query
}

func (a archivedTraces) fillArchive(b *testing.B, node *testNode) {
	pending := make(chan chan []store.Record, 4)
	go func() {
		defer close(pending)
		for first := 0; first < *archivedCount && b.Context().Err() == nil; first += benchmarkRecordsCount {
			generated := make(chan []store.Record, 1)
			pending <- generated
			go func() { generated <- a.generateRecords(first, min(first+benchmarkRecordsCount, *archivedCount)) }()
		}
	}()
	for generated := range pending {
		testrequire.NoError(b, node.AppendRecords(b.Context(), <-generated))
	}
}

// startArrivals creates and finishes traces until stop, which returns the rate at which they were archived, and the acknowledgements' durations.
func startArrivals(b *testing.B, node *testNode) (stop func() (float64, []time.Duration)) {
	ctx, cancel := context.WithCancel(b.Context())
	limiter, startTime := rate.NewLimiter(rate.Limit(*arrivalRate), 500), time.Now()
	var number atomic.Int64
	number.Store(time.Now().UnixMicro()) // No earlier run has used these keys.
	var clients sync.WaitGroup
	// As in a controller, a verdict is proposed for the version that a watch has delivered.
	var updates sync.Map
	clients.Go(func() {
		_ = node.store.WatchActiveTraces(ctx, store.ActiveWatch{HandleTrace: func(tag mark.Tag, trace *store.ActiveTrace) {
			if trace == nil {
				return
			}
			if update, found := updates.LoadAndDelete(trace.GetPlan().GetOriginVm()); found {
				time.AfterFunc(arrivingTraceDuration, func() {
					proposal := store.Proposal{Tag: tag, Previous: trace, Update: update.(*pb.TraceUpdate), Time: time.Now()}
					node.store.SubmitUpdate(ctx, proposal, func(error) {}) // A trace without a verdict is missing from the rate.
				})
			}
		}})
	})
	firstCount, durations := node.GetStatus().GetTraceCount(), make([][]time.Duration, 1000)
	for client := range durations {
		clients.Go(func() {
			for limiter.Wait(ctx) == nil {
				submission, update := generateTrace(*archivedCount + int(number.Add(1)))
				submission.Plan.OriginVm = submission.Request.GetNote()
				updates.Store(submission.Plan.GetOriginVm(), update)
				if _, _, err := node.submitTrace(b.Context(), submission); err != nil {
					b.Error(err)
				}
				durations[client] = append(durations[client], time.Since(submission.Plan.GetSubmitTime().AsTime()))
			}
		})
	}
	return func() (float64, []time.Duration) {
		cancel()
		clients.Wait()
		return float64(node.GetStatus().GetTraceCount()-firstCount) / time.Since(startTime).Seconds(), slices.Concat(durations...)
	}
}

func formatLatency(durations []time.Duration) string {
	slices.Sort(durations)
	getMilliseconds := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms of %d", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100), len(durations))
}

func printUsage(phase string, node *testNode, startTime time.Time) {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	status := node.GetStatus()
	fmt.Printf("%s after %.1f s: %d traces in %d segments of %d MiB, %d waiting, etcd %d MiB, heap %d MiB, CPU %d s\n", phase, time.Since(startTime).Seconds(),
		status.GetTraceCount(), status.GetSegmentCount(), status.GetSizeBytes()>>20, status.GetWaitingTraceCount(), node.etcd.Server.Backend().SizeInUse()>>20,
		memory.HeapAlloc>>20, usage.Utime.Sec+usage.Stime.Sec)
}

// BenchmarkReads measures one controller with a full archive while traces arrive, and checks the answers. Run it with
// -benchtime 1x.
func BenchmarkReads(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(200)) // As in a controller.
	config := storetest.NewConfig(b)
	config.QuotaBackendBytes = 8 << 30
	directory := cmp.Or(*keptDirectory, b.TempDir())
	config.Dir = filepath.Join(directory, "etcd")
	node := newCluster(b, config, 1, archive.Config{Interval: time.Second, CompactsHistory: true}).nodes[0]
	node.config.Directory = filepath.Join(directory, "archive")
	node.start()
	traces, startTime := archivedTraces{time.Now()}, time.Now()
	if node.readHead().GetEndPosition() == 0 {
		traces.fillArchive(b, node)
	}
	printUsage("filled", node, startTime)
	for node.CheckReady(b.Context()) != nil {
		time.Sleep(100 * time.Millisecond)
	}
	for node.GetStatus().GetWaitingTraceCount() > 0 || node.countKeys(layout.VerdictPrefix) > 0 { // An earlier run has left them.
		time.Sleep(time.Second)
	}
	printUsage("indexed", node, startTime)
	traces.endTime = node.getTrace(traces.getTag(0)).GetSubmitTime().AsTime().Add(*archivedPeriod)
	node.stop()
	startTime = time.Now()
	node.start()
	node.waitUntil("the controller is ready", func() bool { return node.CheckReady(b.Context()) == nil })
	printUsage("restarted", node, startTime)

	stopArrivals := startArrivals(b, node)
	time.Sleep(5 * time.Second)
	random := rand.New(rand.NewPCG(*readSeed, 1))
	measure := func(name string, count int, read func(number int, submission store.NewTrace) error) {
		var durations []time.Duration
		for range count {
			number := random.IntN(*archivedCount)
			submission, _ := generateTrace(number)
			startTime := time.Now()
			testrequire.NoError(b, read(number, submission))
			durations = append(durations, time.Since(startTime))
			time.Sleep(5 * time.Millisecond)
		}
		fmt.Printf("%-44s %s\n", name, formatLatency(durations))
	}
	checkTag := func(number int, trace *pb.Trace, err error) error {
		if err == nil && mark.Tag(trace.GetTag()) != traces.getTag(number) {
			return fmt.Errorf("trace %d has tag %d, expected %d", number, trace.GetTag(), traces.getTag(number))
		}
		return err
	}
	measure("get by ID with evidence", 5**readCount, func(number int, _ store.NewTrace) error {
		trace, err := node.GetTrace(b.Context(), traces.getTag(number), true)
		return checkTag(number, trace, err)
	})
	measure("get by idempotency key", 5**readCount, func(number int, submission store.NewTrace) error {
		trace, err := node.FindTrace(b.Context(), submission.Idempotency)
		return checkTag(number, trace, err)
	})
	gateway := func() string { return fmt.Sprint("gateway-", drawSkewed(random, 600)) }
	for _, list := range []struct {
		name string
		// hasTrace is set if the trace that the query is made from is on its first page.
		hasTrace  bool
		makeQuery func(number int, s store.NewTrace) index.Query
	}{
		{"no filter", false, func(int, store.NewTrace) index.Query { return index.Query{} }},
		{"deep page", true, func(n int, _ store.NewTrace) index.Query { return index.Query{BeforeTag: uint64(traces.getTag(n) + 1)} }},
		{"vm", false, func(_ int, s store.NewTrace) index.Query { return index.Query{VM: s.Request.GetVm()} }},
		{"tenant", false, func(_ int, s store.NewTrace) index.Query { return index.Query{Tenant: s.Tenant} }},
		{"note", true, func(_ int, s store.NewTrace) index.Query {
			return index.Query{NoteWords: index.SplitWords(s.Request.GetNote())}
		}},
		{"tenant and switch", false, func(_ int, s store.NewTrace) index.Query { return index.Query{Tenant: s.Tenant, SwitchID: gateway()} }},
		{"tenant, submitter, outcome and until", false, func(n int, s store.NewTrace) index.Query {
			return index.Query{Tenant: s.Tenant, Submitter: s.Submitter, Outcome: pb.Outcome_denied, Until: traces.getTime(n)}
		}},
		{"since and until", true, func(n int, _ store.NewTrace) index.Query {
			return index.Query{Since: traces.getTime(n - 10), Until: traces.getTime(n + 10)}
		}},
		{"switch and outcome, none match", false, func(int, store.NewTrace) index.Query {
			return index.Query{SwitchID: gateway(), Outcome: pb.Outcome_no_loss}
		}},
		{"four densest filters, none match", false, func(int, store.NewTrace) index.Query {
			return index.Query{Tenant: "tenant-0", Submitter: "user-0", SwitchID: "gateway-0", Outcome: pb.Outcome_no_loss}
		}},
	} {
		measure("list: "+list.name, *readCount, func(number int, submission store.NewTrace) error {
			page, _, err := node.ListTraces(b.Context(), archive.Query{Query: list.makeQuery(number, submission), Limit: 50})
			if err == nil && list.hasTrace && !slices.ContainsFunc(page, func(trace *pb.Trace) bool { return mark.Tag(trace.GetTag()) == traces.getTag(number) }) {
				return fmt.Errorf("list %q lacks trace %d", list.name, number)
			}
			return err
		})
	}
	for _, mixesTraces := range []bool{false, true} {
		measure(fmt.Sprint("list: random filters, mixed ", mixesTraces), 5**readCount, func(number int, _ store.NewTrace) error {
			query, tag := traces.drawQuery(random, number, mixesTraces), traces.getTag(number)
			page, next, err := node.ListTraces(b.Context(), archive.Query{Query: query, Limit: 50})
			if err == nil && !mixesTraces && tag >= next && !slices.ContainsFunc(page, func(trace *pb.Trace) bool { return mark.Tag(trace.GetTag()) == tag }) {
				return fmt.Errorf("list %+v lacks trace %d", query, number)
			}
			return err
		})
	}
	listIncidents := func(since time.Time, tenants []string) error {
		incidents, err := node.ListIncidents(b.Context(), since, tenants, 50)
		if err == nil && tenants == nil && incidents[0].GetSite().GetSwitchId() != "gateway-0" {
			return fmt.Errorf("the largest incident is %v, expected one at gateway-0", incidents[0])
		}
		return err
	}
	measure("incidents: random period", *readCount/4, func(n int, _ store.NewTrace) error { return listIncidents(traces.getTime(n), nil) })
	measure("incidents: whole archive", *readCount/20, func(int, store.NewTrace) error { return listIncidents(traces.getTime(-1), nil) })
	measure("incidents: one tenant", *readCount/4, func(n int, s store.NewTrace) error { return listIncidents(traces.getTime(n), []string{s.Tenant}) })
	printUsage("read", node, startTime)
	tracesPerSecond, acknowledgements := stopArrivals()
	fmt.Printf("%.0f traces a second were archived; acknowledgement %s\n", tracesPerSecond, formatLatency(acknowledgements))
}
