package commitservice_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/controller/commitservice"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type testController struct {
	*commitservice.Service
	t     *testing.T
	store *store.Store
	stop  func()
}

// startController runs a Service whose wall clock is ahead by clockError.
func startController(t *testing.T, s *store.Store, name string, clockError time.Duration) *testController {
	service := commitservice.New(commitservice.Config{
		Store: s, Running: s.NewRunningTraces(), Name: name, Address: name + ":1", Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return time.Now().Add(clockError) },
	})
	ctx, cancel := context.WithCancel(t.Context())
	var runner sync.WaitGroup
	runner.Go(func() { _ = service.Run(ctx) }) // It returns the error of ctx.
	stop := func() {
		cancel()
		runner.Wait()
	}
	t.Cleanup(stop)
	return &testController{service, t, s, stop}
}

// createTrace stores a trace with a deadline of a minute that was submitted age ago.
func (c *testController) createTrace(age time.Duration) *pb.TracePlan {
	now, err := c.GetTime(c.t.Context())
	testrequire.NoError(c.t, err)
	reserved, err := c.store.ReserveTag(c.t.Context())
	testrequire.NoError(c.t, err)
	plan := &pb.TracePlan{
		SubmitTime: timestamppb.New(now.Add(-age)), PacketCap: 300, Deadline: durationpb.New(time.Minute), TransitBound: durationpb.New(time.Second),
		Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "host-1", Port: "vm-1/eth0"}},
	}
	_, _, err = c.store.CreateTrace(c.t.Context(), reserved, store.NewTrace{Request: &pb.TraceRequest{}, Tenant: "tenant-1", Plan: plan})
	testrequire.NoError(c.t, err)
	return plan
}

func (c *testController) waitForCollectors(expectedNames ...string) {
	c.t.Helper()
	storetest.WaitUntil(c.t, fmt.Sprint("the live collectors are ", expectedNames), func() bool {
		return slices.EqualFunc(c.ListCollectors(), expectedNames, func(status *pb.CollectorStatus, name string) bool { return status.GetName() == name })
	})
}

// testCollector speaks the protocol, and keeps what it receives.
type testCollector struct {
	t          *testing.T
	connection *wire.Conn
	isSilent   atomic.Bool
	cpuSupply  atomic.Int32

	mutex           sync.Mutex // Guards the fields below.
	assignments     map[uint64]*pb.Assignment
	ages            map[uint64]time.Duration
	assignmentCount int
	refusals        []*pb.Refusal
	outages         *pb.OutageList
	removalCount    int
	directories     []*pb.AgentDirectory
	nicLocations    []*pb.NICLocation
}

func (c *testController) connectCollector(name string, request *pb.AssignmentRequest) *testCollector {
	near, far := net.Pipe()
	go c.ServeCollector(far, name)
	collector := &testCollector{t: c.t, connection: wire.NewConn(near), assignments: map[uint64]*pb.Assignment{}, ages: map[uint64]time.Duration{}}
	c.t.Cleanup(func() { _ = near.Close() })
	collector.send(&pb.CollectorReport{Status: &pb.CollectorStatus{}, AssignmentRequest: request})
	go collector.receiveMessages()
	return collector
}

func (c *testCollector) send(report *pb.CollectorReport) {
	testrequire.NoError(c.t, c.connection.Send(report))
}

func (c *testCollector) receiveMessages() {
	for message := new(pb.ControllerMessage); c.connection.Receive(message) == nil; message = new(pb.ControllerMessage) {
		if message.GetTick() != nil && !c.isSilent.Load() {
			_ = c.connection.Send(&pb.CollectorReport{Status: &pb.CollectorStatus{CpuSupply: pb.CPUSupply(c.cpuSupply.Load())}}) // The next Receive fails too.
		}
		c.mutex.Lock()
		for _, assignment := range message.GetAssignments() {
			c.assignments[assignment.GetTag()], c.ages[assignment.GetTag()] = assignment, time.Duration(message.GetSendTime()-assignment.GetSubmitTime())
		}
		for _, removal := range message.GetRemovals() {
			delete(c.assignments, removal.GetTag())
		}
		c.refusals, c.outages = append(c.refusals, message.GetRefusals()...), cmp.Or(message.GetOutages(), c.outages)
		if directory := message.GetDirectory(); directory != nil {
			c.directories = append(c.directories, directory)
		}
		c.nicLocations = append(c.nicLocations, message.GetNicLocations()...)
		c.removalCount += len(message.GetRemovals())
		c.assignmentCount += len(message.GetAssignments())
		c.mutex.Unlock()
	}
}

func (c *testCollector) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	storetest.WaitUntil(c.t, description, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return condition()
	})
}

func (c *testCollector) waitForVersion(tag uint64, version int64) (assignment *pb.Assignment) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the collector holds version ", version), func() bool {
		assignment = c.assignments[tag]
		return assignment.GetVersion() == version
	})
	return assignment
}

func (c *testCollector) propose(tag uint64, version int64, update *pb.TraceUpdate) {
	encoded, err := proto.Marshal(update)
	testrequire.NoError(c.t, err)
	c.send(&pb.CollectorReport{Commits: []*pb.Commit{{Tag: tag, ExpectedVersion: version, WriteId: 99, Update: encoded}}})
}

func (c *testCollector) expectRefusal(expectedReason string) {
	c.t.Helper()
	c.waitUntil("a commit is refused with "+expectedReason, func() bool {
		return slices.ContainsFunc(c.refusals, func(refusal *pb.Refusal) bool { return strings.Contains(refusal.GetReason(), expectedReason) })
	})
}

func newGrantUpdate(count uint32) *pb.TraceUpdate {
	return &pb.TraceUpdate{State: &pb.TraceState{Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{Count: count}}}}}
}

func newVerdictUpdate(plan *pb.TracePlan, endCause pb.EndCause, grants ...*pb.Grant) *pb.TraceUpdate {
	evidence := &pb.Evidence{
		FormatVersion: fact.FormatVersion, Tag: plan.GetTag(), PacketCap: plan.GetPacketCap(), TransitBound: int64(time.Second), Origins: plan.GetOrigins(), EndCause: endCause, Grants: grants,
	}
	return &pb.TraceUpdate{Verdict: verdict.Decide(evidence), Evidence: evidence}
}

func TestCommitWithoutSpaceIsRequestedAgainOnceThereIsSome(t *testing.T) {
	t.Parallel()
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = 8 << 20
	server, client := storetest.StartServer(t, config)
	controller := startController(t, storetest.OpenWithOptions(t, client, store.Options{QuotaBytes: 1 << 20}), "c0", 0)
	collector, plan := controller.connectCollector("a", &pb.AssignmentRequest{}), controller.createTrace(0)
	tag, late := plan.GetTag(), &pb.TraceUpdate{LateRecords: []*pb.LateRecords{{SwitchId: "host-1", Batch: &pb.RecordBatch{SequenceDeltas: []uint32{1}}}}}
	collector.waitForVersion(tag, 1)
	collector.propose(tag, 1, newVerdictUpdate(plan, pb.EndCause_deadline_reached))
	collector.waitForVersion(tag, 2)
	// A finished trace waits for an archive that has stalled, and the store is full.
	finished, update := controller.createTrace(0), newVerdictUpdate(plan, pb.EndCause_cancel_requested)
	update.Finished = true
	_, _, _, err := controller.store.UpdateTrace(t.Context(), mark.Tag(finished.GetTag()), 1, update)
	testrequire.NoError(t, err)
	storetest.FillDatabase(t, server, 2<<20)
	storetest.WaitUntil(t, "the usage has been read", func() bool { return controller.store.GetRecentUsage().UsedBytes >= 1<<20 })

	collector.mutex.Lock()
	assignmentCount := collector.assignmentCount
	collector.mutex.Unlock()
	collector.propose(tag, 2, late)
	time.Sleep(500 * time.Millisecond)
	if trace, err := controller.store.GetTrace(t.Context(), mark.Tag(tag), false); err != nil || trace.GetLateRecordCount() != 0 {
		t.Fatalf("a full store has %d late records with error %v, expected 0", trace.GetLateRecordCount(), err)
	}
	deleted, err := client.Delete(t.Context(), storetest.FillerPrefix, clientv3.WithPrefix())
	testrequire.NoError(t, err)
	testrequire.NoError(t, controller.store.Compact(t.Context(), deleted.Header.Revision))
	collector.waitUntil("the assignment is repeated", func() bool { return collector.assignmentCount > assignmentCount && len(collector.refusals) == 0 })
	collector.propose(tag, 2, late)
	collector.waitForVersion(tag, 3)
}

func TestControllerEnforcesTheCapTheEvidenceAndWriteOnce(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	controller := startController(t, storetest.Open(t, client), "c0", 0)
	collector, plan := controller.connectCollector("a", &pb.AssignmentRequest{}), controller.createTrace(0)
	tag := plan.GetTag()
	countVerdictWrites := func() int64 {
		testrequire.NoError(t, controller.store.Checkpoint(t.Context()))
		response, err := client.Get(t.Context(), layout.FormatTagKey(layout.VerdictPrefix, mark.Tag(tag)))
		testrequire.NoError(t, err)
		return append(response.Kvs, nil)[0].GetVersion()
	}
	collector.waitForVersion(tag, 1)
	collector.propose(tag, 1, newGrantUpdate(301))
	collector.expectRefusal("packet_cap 300")
	collector.send(&pb.CollectorReport{Commits: []*pb.Commit{{Tag: tag, ExpectedVersion: 1, Update: []byte{0xff}}}})
	collector.expectRefusal("cannot parse")
	collector.propose(tag, 1, newGrantUpdate(300))
	if assignment := collector.waitForVersion(tag, 2); assignment.GetWriteId() != 99 || len(assignment.GetState().GetGrants()) != 1 {
		t.Errorf("assignment = %v, expected the grant with write ID 99", assignment)
	}
	grants := newGrantUpdate(300).GetState().GetGrants()
	unsupported := newVerdictUpdate(plan, pb.EndCause_deadline_reached, grants...)
	unsupported.Verdict = &pb.Verdict{Outcome: pb.Outcome_dropped}
	collector.propose(tag, 2, unsupported)
	collector.expectRefusal("does not support")
	if writeCount := countVerdictWrites(); writeCount != 0 {
		t.Errorf("the verdict was written %d times after a refusal", writeCount)
	}
	collector.propose(tag, 2, newVerdictUpdate(plan, pb.EndCause_deadline_reached, grants...))
	collector.waitForVersion(tag, 3)
	countVerdictWrites() // A second verdict would now be a second write of the key.
	unsupported.Finished = true
	collector.propose(tag, 3, unsupported)
	collector.waitForVersion(tag, 0)
	collector.propose(tag, 3, unsupported)
	// Commits are taken in order, so this one shows that the last has been handled.
	later := controller.createTrace(0).GetTag()
	collector.waitForVersion(later, 1)
	collector.propose(later, 1, newGrantUpdate(1))
	if collector.waitForVersion(later, 2); countVerdictWrites() != 1 {
		t.Errorf("the verdict was written %d times, expected once", countVerdictWrites())
	}
}

func TestCollectorsGetOnlyTheirOwnTracesAndThoseOfASilentOne(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	controllers := []*testController{startController(t, storetest.Open(t, client), "c0", 0), startController(t, storetest.Open(t, client), "c1", 0)}
	first, second := controllers[0].connectCollector("a", &pb.AssignmentRequest{}), controllers[1].connectCollector("b", &pb.AssignmentRequest{})
	controllers[0].waitForCollectors("a", "b")
	controllers[1].waitForCollectors("a", "b")
	table, tags := ownership.NewTable([]string{"a", "b"}), map[string][]uint64{}
	for len(tags) < 2 {
		tag := controllers[0].createTrace(0).GetTag()
		owner := table.GetDrivers(mark.Tag(tag))[0]
		tags[owner] = append(tags[owner], tag)
	}
	first.waitUntil("a holds its own traces", func() bool { return slices.Equal(slices.Sorted(maps.Keys(first.assignments)), tags["a"]) })
	second.waitUntil("b holds its own traces", func() bool { return slices.Equal(slices.Sorted(maps.Keys(second.assignments)), tags["b"]) })

	shared := tags["b"][0]
	first.propose(shared, 1, newGrantUpdate(1))
	first.propose(tags["a"][0], 1, newGrantUpdate(1))
	first.waitForVersion(tags["a"][0], 2)
	second.propose(shared, 1, &pb.TraceUpdate{State: &pb.TraceState{NeedsSecondDriver: true}})
	if state := first.waitForVersion(shared, 2).GetState(); len(state.GetGrants()) > 0 {
		t.Errorf("state = %v, expected no grant from a collector that did not drive the trace", state)
	}

	first.isSilent.Store(true)
	controllers[1].waitForCollectors("b")
	second.waitForVersion(tags["a"][0], 2)
	first.isSilent.Store(false)
	second.waitForVersion(tags["a"][0], 0)
	controllers[1].stop()
	controllers[0].waitForCollectors("a")
}

func TestStarvedCollectorLosesItsTracesUnlessAllAreSlow(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	controllers := []*testController{startController(t, storetest.Open(t, client), "c0", 0), startController(t, storetest.Open(t, client), "c1", 0)}
	first, second := controllers[0].connectCollector("a", &pb.AssignmentRequest{}), controllers[1].connectCollector("b", &pb.AssignmentRequest{})
	table, counts := ownership.NewTable([]string{"a", "b"}), map[string]int{}
	for len(counts) < 2 {
		counts[table.GetDrivers(mark.Tag(controllers[0].createTrace(0).GetTag()))[0]]++
	}
	for _, step := range []struct {
		firstSupply, secondSupply pb.CPUSupply
		firstCount, secondCount   int
	}{
		{pb.CPUSupply_cpu_sufficient, pb.CPUSupply_cpu_sufficient, counts["a"], counts["b"]},
		{pb.CPUSupply_cpu_starved, pb.CPUSupply_cpu_sufficient, 0, counts["a"] + counts["b"]},
		{pb.CPUSupply_cpu_starved, pb.CPUSupply_cpu_constrained, counts["a"], counts["b"]},
		{pb.CPUSupply_cpu_sufficient, pb.CPUSupply_cpu_starved, counts["a"] + counts["b"], 0},
		{pb.CPUSupply_cpu_starved, pb.CPUSupply_cpu_starved, counts["a"], counts["b"]},
	} {
		first.cpuSupply.Store(int32(step.firstSupply))
		second.cpuSupply.Store(int32(step.secondSupply))
		first.waitUntil(fmt.Sprintf("a holds its traces of %+v", step), func() bool { return len(first.assignments) == step.firstCount })
		second.waitUntil(fmt.Sprintf("b holds its traces of %+v", step), func() bool { return len(second.assignments) == step.secondCount })
	}
	controllers[0].waitForCollectors("a", "b")
}

// openBlockableStore starts a store whose requests wait while outage is locked.
func openBlockableStore(t *testing.T, outage *sync.RWMutex) *store.Store {
	t.Helper()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	storetest.InterceptRequests(client, func(context.Context, bool) {
		outage.RLock()
		defer outage.RUnlock()
	})
	return storetest.Open(t, client)
}

func TestOutageOfTheStoreMovesNoTrace(t *testing.T) {
	t.Parallel()
	var outage sync.RWMutex
	controller := startController(t, openBlockableStore(t, &outage), "c0", 0)
	controller.connectCollector("a", nil)
	controller.connectCollector("b", nil)
	controller.waitForCollectors("a", "b")
	outage.Lock()
	time.Sleep(12 * ownership.HeartbeatInterval)
	if collectors := controller.ListCollectors(); len(collectors) != 2 {
		t.Errorf("collectors = %v during the outage, expected both", collectors)
	}
	outage.Unlock()
	controller.createTrace(0)
	if collectors := controller.ListCollectors(); len(collectors) != 2 {
		t.Errorf("collectors = %v after the outage, expected both", collectors)
	}
}

func TestAgeIsTrueOnAControllerThatStartsWithAWrongClock(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	first, second := startController(t, storetest.Open(t, client), "c0", 0), startController(t, storetest.Open(t, client), "c1", 0)
	startTime, old := time.Now(), first.createTrace(3*time.Hour)
	second.createTrace(0)
	wrong := startController(t, storetest.Open(t, client), "c2", 24*time.Hour)
	recent := wrong.createTrace(0)
	for _, controller := range []*testController{wrong, first} {
		collector := controller.connectCollector("a", &pb.AssignmentRequest{})
		for tag, expectedAge := range map[uint64]time.Duration{old.GetTag(): 3 * time.Hour, recent.GetTag(): 0} {
			collector.waitUntil("the trace is assigned", func() bool {
				age, isAssigned := collector.ages[tag]
				if isAssigned && (age-expectedAge).Abs() > time.Since(startTime) {
					t.Errorf("age = %s, expected %s", age, expectedAge)
				}
				return isAssigned
			})
		}
		if count := controller.CountOverdueTraces(); count != 1 {
			t.Errorf("%d traces are overdue, expected 1", count)
		}
	}
}

func TestOutageReachesOtherCollectorsAndIsListedOnlyWithWaitingTraces(t *testing.T) {
	t.Parallel()
	controller := startController(t, storetest.Start(t), "c0", 0)
	reporter, other := controller.connectCollector("a", nil), controller.connectCollector("b", &pb.AssignmentRequest{})
	tag := controller.createTrace(0).GetTag()
	var switches []commitservice.WaitedSwitch
	storetest.WaitUntil(t, "the switch is listed", func() bool {
		reporter.send(&pb.CollectorReport{Switches: &pb.SwitchReport{Failed: []*pb.FailedSwitch{
			{SwitchId: "hint", FirstAttemptAge: 70e9}, {SwitchId: "router-1", FirstAttemptAge: 70e9, VerifiedDuration: 65e9, WaitingTags: []uint64{tag, tag + 1}},
		}}})
		switches = controller.ListWaitedSwitches(func(string) bool { return true })
		return len(switches) > 0 && len(controller.ListNotices(mark.Tag(tag))) == 1
	})
	if listed := switches[0].ToMessage(traceid.Format); len(switches) != 1 || listed.GetSwitchId() != "router-1" || !listed.GetIsDown() || listed.GetRunningTraceCount() != 1 {
		t.Errorf("switches = %v, expected router-1 as down with 1 trace", switches)
	}
	if count := controller.CountWaitedSwitches(); count != 1 {
		t.Errorf("count of waited switches = %d, expected 1", count)
	}
	if switches := controller.ListWaitedSwitches(func(tenant string) bool { return tenant == "tenant-2" }); len(switches) > 0 {
		t.Errorf("another tenant sees %v", switches)
	}
	other.waitUntil("the other collector knows both outages", func() bool {
		outages := other.outages.GetOutages()
		return len(outages) == 2 && !outages[0].GetIsDown() && outages[1].GetIsDown()
	})
}

func TestEveryCommitOfALargeReportIsApplied(t *testing.T) {
	t.Parallel()
	controller := startController(t, storetest.Start(t), "c0", 0)
	collector, report := controller.connectCollector("a", &pb.AssignmentRequest{}), &pb.CollectorReport{}
	update, err := proto.Marshal(newGrantUpdate(1))
	testrequire.NoError(t, err)
	var creators sync.WaitGroup
	for range 100 {
		request := &pb.Commit{ExpectedVersion: 1, Update: update}
		report.Commits = append(report.Commits, request)
		creators.Go(func() { request.Tag = controller.createTrace(0).GetTag() })
	}
	creators.Wait()
	collector.waitUntil("all traces are assigned", func() bool { return len(collector.assignments) == len(report.Commits) })
	collector.send(report)
	for _, request := range report.GetCommits() {
		collector.waitForVersion(request.GetTag(), 2)
	}
}

func TestCollectorCannotQueueMoreThanItsBudget(t *testing.T) {
	t.Parallel()
	var outage sync.RWMutex
	controller := startController(t, openBlockableStore(t, &outage), "c0", 0)
	controller.createTrace(0)
	outage.Lock() // A subscription waits for the store, so the reports after it queue.
	const sessionCount, reportCount, reportBytes, budgetBytes = 3, 20, 8 << 20, 128 << 20
	report := &pb.CollectorReport{Commits: []*pb.Commit{{Update: make([]byte, reportBytes)}}}
	var sentCount atomic.Int64
	for range sessionCount {
		near, far := net.Pipe()
		t.Cleanup(func() { _ = near.Close() })
		go controller.ServeCollector(far, "a")
		go func() { _, _ = io.Copy(io.Discard, near) }() // It ends with the connection.
		go func() {
			_, err := protodelim.MarshalTo(near, &pb.CollectorReport{AssignmentRequest: &pb.AssignmentRequest{}})
			for index := 0; index < reportCount && err == nil; index++ {
				if _, err = protodelim.MarshalTo(near, report); err == nil {
					sentCount.Add(1)
				}
			}
		}()
	}
	storetest.WaitUntil(t, "the budget is used", func() bool { return sentCount.Load() >= budgetBytes/reportBytes-1 })
	time.Sleep(4 * ownership.HeartbeatInterval)
	if sentBytes := sentCount.Load() * reportBytes; sentBytes > budgetBytes {
		t.Errorf("the controller has queued %d bytes, expected at most %d", sentBytes, budgetBytes)
	}
	outage.Unlock()
	storetest.WaitUntil(t, "all reports are taken", func() bool { return sentCount.Load() == sessionCount*reportCount })
}
