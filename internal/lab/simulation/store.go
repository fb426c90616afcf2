package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/commit"
	"github.com/curiocloud/hoptrace/internal/explain"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// attachmentPeriod is shorter than the product's default, which would only add idle virtual time.
const attachmentPeriod = 40 * time.Second

// storedTrace is a trace in the store, and its client. An update that the controller's rules refuse fails the run.
type storedTrace struct {
	*Trace
	flow    *runningFlow
	history *history.Trace
	plan    *pb.TracePlan
	// state is nil once the trace has finished.
	state   *pb.TraceState
	version int64
}

func (w *world) addTrace(trace *Trace, f *runningFlow) {
	selector := f.makeTuple().Selector()
	if f.SourcePortCount > 1 {
		selector.SourcePort = 0
	}
	name := fmt.Sprint("trace-", trace.Tag)
	request := &pb.TraceRequest{
		Flow: selector.Proto(), PacketCap: trace.PacketCap, MarksPerSecond: trace.MarksPerSecond, Window: durationpb.New(trace.Window),
		Deadline: durationpb.New(trace.Deadline), Directions: pb.Directions_forward_only, Probe: trace.Probe, Note: name,
	}
	if trace.TraceReplies {
		request.Directions = pb.Directions_both_directions
	}
	trueID, listedID := f.locateClient(trace.SubmitTime)
	stored := &storedTrace{
		Trace: trace, flow: f, state: &pb.TraceState{}, version: 1,
		history: &history.Trace{
			Name: name, IdempotencyKey: name, Request: request, Flows: f.senders, Paths: f.paths, StaleInventory: trueID != listedID,
			Final: &pb.Trace{Id: name, Tag: trace.Tag, Request: request},
		},
		plan: &pb.TracePlan{
			Tag: trace.Tag, HintSwitchIds: trace.HintSwitchIDs, PacketCap: trace.PacketCap, MarksPerSecond: trace.MarksPerSecond,
			Window: request.GetWindow(), Deadline: request.GetDeadline(), TransitBound: durationpb.New(w.schedule.TransitBound),
			AttachmentPeriod: durationpb.New(attachmentPeriod), TraceReplies: trace.TraceReplies, Probe: trace.Probe,
		},
	}
	originIDs := f.Route[0].SwitchIDs
	if !f.FromOutside {
		originIDs, stored.plan.OriginVm, stored.plan.OriginNic = []string{listedID}, fmt.Sprint("client-", f.ID), "eth0"
	}
	// The packets enter at the first gateway, which is not always the first origin.
	for index := range originIDs {
		switchID := originIDs[(index+int(trace.Tag))%len(originIDs)]
		stored.plan.Origins = append(stored.plan.Origins,
			&pb.Origin{Direction: pb.Direction_forward, SwitchId: switchID, Port: f.getEntryPort(), Selector: request.GetFlow()})
	}
	for _, stage := range f.Route {
		if stage.StandbyID != "" {
			stored.plan.HintSwitchIds = append(slices.Clip(stored.plan.HintSwitchIds), stage.StandbyID)
		}
	}
	for _, switchID := range trace.HintSwitchIDs {
		w.getNode(switchID)
	}
	f.undecidedCount++
	w.history.Traces = append(w.history.Traces, stored.history)
	w.scheduleClient(stored)
}

func (w *world) scheduleClient(stored *storedTrace) {
	w.clock.runAt(stored.SubmitTime, func() {
		w.commit(func() {
			w.recordCall(stored, history.CreateTrace, stored.SubmitTime)
			w.traces = append(w.traces, stored)
			w.publishState(stored)
		})
	})
	if stored.CancelTime != 0 {
		w.clock.runAt(stored.CancelTime, func() {
			w.commit(func() {
				w.recordCall(stored, history.CancelTrace, stored.CancelTime)
				if stored.state != nil && !stored.state.GetDecided() {
					stored.state = proto.CloneOf(stored.state)
					stored.state.RequestedEnd = pb.EndCause_cancel_requested
					stored.version++
					w.publishState(stored)
				}
			})
		})
	}
	if stored.WatchTime != 0 {
		w.clock.runAt(stored.WatchTime, func() {
			for _, c := range w.collectors {
				c.requestProgress(stored)
			}
		})
	}
}

// scheduleRestore carries out a RestoreStore. As in etcd, the restored states have newer versions.
func (w *world) scheduleRestore(fault NodeFault) {
	w.clock.runAt(fault.Start, func() {
		for _, stored := range w.traces {
			backup := proto.CloneOf(stored.state)
			w.clock.runAt(fault.End, func() {
				if stored.history.Final.GetVerdict() == nil {
					backup.RequestedEnd = pb.EndCause_restored_from_backup
					stored.state, stored.version = backup, stored.version+1
					w.publishState(stored)
				}
			})
		}
	})
}

// commit calls apply when a request that is sent now reaches a store that is up.
func (w *world) commit(apply func()) {
	w.clock.AfterFunc(w.schedule.StoreDelay, func() { w.waitForStore(apply) })
}

func (w *world) waitForStore(apply func()) {
	if endTime := w.findFaultEnd("", StopStore); endTime != 0 {
		w.clock.runAt(endTime, func() { w.waitForStore(apply) })
	} else {
		apply()
	}
}

// findFaultEnd returns the end of a fault of nodeName with one of kinds that is active now, or 0.
func (w *world) findFaultEnd(nodeName string, kinds ...NodeFaultKind) time.Duration {
	for _, fault := range w.schedule.NodeFaults {
		if fault.Start <= w.clock.now && w.clock.now < fault.End && fault.Node == nodeName && slices.Contains(kinds, fault.Kind) {
			return fault.End
		}
	}
	return 0
}

func (w *world) recordCall(stored *storedTrace, method history.Method, callTime time.Duration) {
	stored.history.Calls = append(stored.history.Calls, history.Call{
		Method: method, CallTime: ledger.Time(callTime), ReturnTime: ledger.Time(w.clock.now), Status: history.StatusOK,
		TraceID: stored.history.Name, VerdictDigest: history.DigestVerdict(stored.history.Final.GetVerdict()),
	})
}

// applyUpdate is the store's compare-and-swap.
func (w *world) applyUpdate(stored *storedTrace, expectedVersion int64, update *pb.TraceUpdate) {
	if stored.state == nil || stored.version != expectedVersion {
		return
	}
	next, err := commit.Check(stored.plan, stored.state, update)
	if err != nil {
		w.failures = append(w.failures, Failure{Kind: "refused_commit", Cause: fmt.Sprintf("%s: %v", stored.history.Name, err)})
		return
	}
	final := stored.history.Final
	stored.state, stored.version = next, stored.version+1
	if update.GetVerdict() != nil {
		if final.GetVerdict() == nil {
			stored.flow.undecidedCount--
		}
		final.Verdict, final.Evidence = update.GetVerdict(), update.GetEvidence()
		final.Summary, final.NextStep = explain.FormatSummary(final), explain.FormatNextStep(final)
		w.recordCall(stored, history.GetTrace, w.clock.now)
	}
	final.LateRecords = append(final.LateRecords, update.GetLateRecords()...)
	if update.GetFinished() {
		stored.state, final.AttachmentFinished = nil, true
	}
	w.publishState(stored)
}

func (w *world) publishState(stored *storedTrace) {
	state, version := stored.state, stored.version
	w.clock.AfterFunc(w.schedule.StoreDelay, func() {
		for _, c := range w.collectors {
			c.receiveState(stored, state, version)
		}
	})
}
