package tracelog_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newTypicalPlan returns the plan of a trace across four routers.
func newTypicalPlan(tag uint64) *pb.TracePlan {
	routerIDs, minute := []string{"router-101", "router-102", "router-103", "router-104"}, durationpb.New(time.Minute)
	return &pb.TracePlan{
		Tag: tag, SubmitTime: timestamppb.New(time.Unix(1e9, 5000)), OriginVm: "vm-1234567", OriginNic: "eth0", PacketCap: 300, NetworkId: "network-12345",
		Window: minute, Deadline: minute, TransitBound: minute, AttachmentPeriod: minute,
		Origins: []*pb.Origin{{SwitchId: "host-12345", Port: "vm-1234567/eth0", Selector: &pb.Flow{
			Protocol: "tcp", SourceAddress: "10.0.1.5", DestinationAddress: "10.0.2.9", DestinationPort: new(uint32(443)),
		}}},
		HintSwitchIds: append([]string{"host-23456"}, routerIDs...), FailoverGroups: []*pb.FailoverGroup{{SwitchIds: routerIDs}},
		Destinations: []*pb.Destination{{Addresses: []string{"10.0.2.9"}, Ports: []string{"vm-2345678/eth0"}, SwitchIds: []string{"host-23456"}}},
	}
}

// newDecidedState returns the state of a trace over five hops after its verdict.
func newDecidedState() *pb.TraceState {
	state := &pb.TraceState{Decided: true, Grants: []*pb.Grant{{PacketIds: &pb.Range{Count: 234}}, {PacketIds: &pb.Range{First: 234, Count: 66}}}}
	for index := range 5 {
		switchID := fmt.Sprint("router-10", index)
		state.SwitchIds, state.PathSwitchIds = append(state.SwitchIds, switchID), append(state.PathSwitchIds, switchID)
		state.StoredRecords = append(state.StoredRecords, &pb.StoredRecords{SwitchId: switchID, Epoch: 1, Sequences: []*pb.Range{{Count: 600}}})
	}
	return state
}

// decodeUpdatedTrace returns an entry that creates the trace with tag, and then gives it encodedState.
func decodeUpdatedTrace(tag uint64, encodedState []byte) (tracelog.Entry, error) {
	batch := layout.EncodeMessage(&pb.StoredBatch{Commands: []*pb.StoredCommand{
		{Content: &pb.StoredCommand_Creation{Creation: &pb.StoredCreation{Tag: tag, Active: &pb.StoredActiveTrace{
			Plan: []byte(layout.EncodeMessage(newTypicalPlan(tag))), Tenant: "tenant-1", Submitter: "support",
		}}}},
		{Content: &pb.StoredCommand_Update{Update: &pb.StoredUpdate{Tag: tag, ExpectedVersion: 1, WriteId: 7, State: encodedState, LateRecordCount: 3, AttachmentCount: 2}}},
	}})
	return tracelog.DecodeEntry(&mvccpb.KeyValue{Key: []byte(layout.LogPrefix), Value: layout.CompressBatch([]byte(batch)), ModRevision: int64(tag)})
}

func TestActiveTraceKeepsItsWholePlanAndState(t *testing.T) {
	for _, state := range []*pb.TraceState{{}, {NeedsSecondDriver: true, RequestedEnd: pb.EndCause_cancel_requested}, newDecidedState()} {
		entry, err := decodeUpdatedTrace(1, []byte(layout.EncodeMessage(state)))
		testrequire.NoError(t, err)
		changes, plan := tracelog.NewTable().ApplyEntry(nil, entry), newTypicalPlan(1)
		if len(changes) != 2 {
			t.Fatalf("state {%v}: the entry has %d changes, expected 2", state, len(changes))
		}
		active := changes[1].Active
		if !proto.Equal(active.GetPlan(), plan) || !active.SubmitTime.Equal(plan.GetSubmitTime().AsTime()) || active.Deadline != time.Minute {
			t.Errorf("the plan is {%v} with SubmitTime %s and Deadline %s, expected {%v}", active.GetPlan(), active.SubmitTime, active.Deadline, plan)
		}
		plan.HintSwitchIds, plan.FailoverGroups, plan.ExitGroups, plan.PredictedReplyOrigins = nil, nil, nil, nil
		if !proto.Equal(active.GetPlanWithoutHints(), plan) {
			t.Errorf("the plan without hints is {%v}, expected {%v}", active.GetPlanWithoutHints(), plan)
		}
		outline := &pb.TraceState{Decided: active.State.GetDecided(), NeedsSecondDriver: active.State.GetNeedsSecondDriver(), RequestedEnd: active.State.GetRequestedEnd()}
		if !proto.Equal(outline, &pb.TraceState{Decided: state.GetDecided(), NeedsSecondDriver: state.GetNeedsSecondDriver(), RequestedEnd: state.GetRequestedEnd()}) {
			t.Errorf("the getters of the state give {%v}, expected the fields of {%v}", outline, state)
		}
		stored, err := layout.ActiveValue(active.Encode()).Decode()
		testrequire.NoError(t, err)
		expected := &pb.StoredActiveTrace{Plan: active.EncodedPlan, State: state, Tenant: "tenant-1", Submitter: "support", LateRecordCount: 3, AttachmentCount: 2}
		if !proto.Equal(stored, expected) {
			t.Errorf("the value of the active key is {%v}, expected {%v}", stored, expected)
		}
	}
}

func TestEntryWithAnUndecodableStateIsDamaged(t *testing.T) {
	if _, err := decodeUpdatedTrace(1, []byte{0xff}); !errors.Is(err, layout.ErrDamaged) {
		t.Errorf("DecodeEntry returned %v, expected ErrDamaged", err)
	}
}

// BenchmarkCollectDecidedTraces measures one garbage collection of a table with 10,000 decided traces, without their verdicts.
func BenchmarkCollectDecidedTraces(b *testing.B) {
	const traceCount = 10_000
	var before, after runtime.MemStats
	table, state := tracelog.NewTable(), []byte(layout.EncodeMessage(newDecidedState()))
	for tag := range uint64(traceCount + 1) {
		entry, err := decodeUpdatedTrace(tag, state)
		testrequire.NoError(b, err)
		if table.ApplyEntry(nil, entry); tag == 0 { // The first entry has allocated the buffers of the compression.
			runtime.GC()
			runtime.ReadMemStats(&before)
		}
	}
	for b.Loop() {
		runtime.GC()
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/traceCount, "bytes/trace")
	b.ReportMetric(float64(after.HeapObjects-before.HeapObjects)/traceCount, "objects/trace")
	if trace, _ := table.GetTrace(mark.Tag(traceCount)); !trace.Active.State.GetDecided() {
		b.Error("the last trace is not decided")
	}
}
