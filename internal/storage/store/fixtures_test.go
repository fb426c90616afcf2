package store_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const testPacketCap = 300

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSubmission(vm string) store.NewTrace {
	return store.NewTrace{
		Request: &pb.TraceRequest{Vm: vm, Nic: "eth0", PacketCap: testPacketCap, Flow: &pb.Flow{
			Protocol: "tcp", SourceAddress: "10.0.1.5", DestinationAddress: "10.0.2.9", DestinationPort: new(uint32(443)),
		}},
		Tenant: "tenant-1", Submitter: "support",
		Plan: &pb.TracePlan{Origins: []*pb.Origin{{}}, PacketCap: testPacketCap, SubmitTime: timestamppb.Now()},
	}
}

func submitTrace(ctx context.Context, s *store.Store, submission store.NewTrace) (mark.Tag, error) {
	reserved, err := s.ReserveTag(ctx)
	if err != nil {
		return 0, err
	}
	trace, _, err := s.CreateTrace(ctx, reserved, submission)
	return mark.Tag(trace.GetTag()), err
}

func createTrace(t testing.TB, s *store.Store) mark.Tag {
	t.Helper()
	tag, err := submitTrace(t.Context(), s, newSubmission("vm-1"))
	requireNoError(t, err)
	return tag
}

func newGrant(first, count uint32) *pb.Grant {
	return &pb.Grant{Epoch: 7, PacketIds: &pb.Range{First: first, Count: count}}
}

func newGrantUpdate(grants ...*pb.Grant) *pb.TraceUpdate {
	return &pb.TraceUpdate{State: &pb.TraceState{Grants: grants}}
}

// newVerdictUpdate returns a verdict of no_loss, or of dropped if there are sites.
func newVerdictUpdate(finished bool, sites ...*pb.LossSite) *pb.TraceUpdate {
	verdict := &pb.Verdict{Outcome: pb.Outcome_no_loss, Directions: []*pb.DirectionResult{{LossSites: sites}}}
	if len(sites) > 0 {
		verdict.Outcome = pb.Outcome_dropped
	}
	return &pb.TraceUpdate{Verdict: verdict, Evidence: &pb.Evidence{PacketCap: testPacketCap}, Finished: finished}
}

func newHopSite(switchID string) *pb.LossSite {
	return &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: switchID, PacketCount: 10, Drop: &pb.Drop{Reason: pb.DropReason_no_route}}
}

func newLateUpdate(recordCount int) *pb.TraceUpdate {
	return &pb.TraceUpdate{LateRecords: []*pb.LateRecords{{SwitchId: "host-1", Batch: &pb.RecordBatch{SequenceDeltas: make([]uint32, recordCount)}}}}
}

// applyUpdates applies updates in order to a trace that has had no update.
func applyUpdates(t testing.TB, s *store.Store, tag mark.Tag, updates ...*pb.TraceUpdate) {
	t.Helper()
	for index, update := range updates {
		applyUpdate(t, s, tag, int64(index)+1, update)
	}
}

// applyUpdate applies update to a trace that has version. If a slow write that finishes the trace is sent twice, the
// reply to the second copy says only that the trace is not active, so the stored trace is checked instead.
func applyUpdate(t testing.TB, s *store.Store, tag mark.Tag, version int64, update *pb.TraceUpdate) {
	t.Helper()
	state, _, applied, err := s.UpdateTrace(t.Context(), tag, version, update)
	if !applied && err == nil && state == nil && update.GetFinished() {
		stored := getTrace(t, s, tag)
		applied = stored.GetAttachmentFinished() && (update.GetVerdict() == nil || proto.Equal(stored.GetVerdict(), update.GetVerdict()))
	}
	if !applied {
		t.Fatalf("the update of trace %d at version %d was not applied: error = %v", tag, version, err)
	}
}

func getTrace(t testing.TB, s *store.Store, tag mark.Tag) *pb.Trace {
	t.Helper()
	trace, err := s.GetTrace(t.Context(), tag, true)
	requireNoError(t, err)
	return trace
}

// startTask runs task until the test ends or stop is called.
func startTask(t testing.TB, task func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		if err := task(ctx); ctx.Err() == nil {
			t.Errorf("a task ended early: %v", err)
		}
	})
	stop := func() {
		cancel()
		goroutine.Wait()
	}
	t.Cleanup(stop)
}

// activeView is what a WatchActiveTraces has reported.
type activeView struct {
	mutex         sync.Mutex
	traces        map[mark.Tag]*store.ActiveTrace
	removalCounts map[mark.Tag]int
}

func watchActiveTraces(t testing.TB, s *store.Store) *activeView {
	view := &activeView{traces: map[mark.Tag]*store.ActiveTrace{}, removalCounts: map[mark.Tag]int{}}
	startTask(t, func(ctx context.Context) error {
		return s.WatchActiveTraces(ctx, store.ActiveWatch{HandleTrace: func(tag mark.Tag, trace *store.ActiveTrace) {
			view.mutex.Lock()
			defer view.mutex.Unlock()
			if previous := view.traces[tag]; previous != nil && trace != nil && trace.Version <= previous.Version {
				t.Errorf("trace %d has version %d after %d", tag, trace.Version, previous.Version)
			}
			if view.traces[tag] = trace; trace == nil {
				view.removalCounts[tag]++
			}
		}})
	})
	return view
}

func (v *activeView) getTrace(tag mark.Tag) (trace *store.ActiveTrace, removalCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.traces[tag], v.removalCounts[tag]
}

// waitForTrace waits until tag is active with at least version.
func (v *activeView) waitForTrace(t testing.TB, tag mark.Tag, version int64) (trace *store.ActiveTrace) {
	t.Helper()
	storetest.WaitUntil(t, fmt.Sprintf("trace %d has version %d", tag, version), func() bool {
		trace, _ = v.getTrace(tag)
		return trace != nil && trace.Version >= version
	})
	return trace
}

func (v *activeView) waitForRemoval(t testing.TB, tag mark.Tag) {
	t.Helper()
	storetest.WaitUntil(t, fmt.Sprintf("trace %d is removed", tag), func() bool {
		_, removalCount := v.getTrace(tag)
		return removalCount > 0
	})
}

// importInventory imports vmCount VMs on the switch host-1, which has agentAddress.
func importInventory(t testing.TB, s *store.Store, agentAddress string, vmCount int) {
	t.Helper()
	entries := &pb.InventoryEntries{
		Switches: []*pb.Switch{{Id: "host-1", AgentAddress: agentAddress}},
		Networks: []*pb.Network{{Id: "net-1", Tenant: "tenant-1"}},
	}
	for index := range vmCount {
		entries.Nics = append(entries.Nics, newNIC(index))
	}
	builder := table.NewBuilder()
	requireNoError(t, builder.AddEntries(entries))
	buckets, counts, err := builder.Finish()
	requireNoError(t, err)
	requireNoError(t, storetest.ImportInventory(t.Context(), s, buckets, counts))
}

func newNIC(index int) *pb.NIC {
	return &pb.NIC{
		Vm: fmt.Sprint("vm-", index), Name: "eth0", SwitchId: "host-1", NetworkId: "net-1",
		Addresses: []string{fmt.Sprintf("10.0.%d.%d", index/256, index%256)},
	}
}

func newTimeoutContext(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
