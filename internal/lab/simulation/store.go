package simulation

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// attachmentPeriod is shorter than the product's default, which would only add idle virtual time.
const attachmentPeriod = 40 * time.Second

// storedTrace is a trace in the store, and its client.
type storedTrace struct {
	*Trace
	flow    *runningFlow
	history *history.Trace
	plan    *pb.TracePlan
	// active is nil before the acknowledgement, and once the trace has finished. A write replaces it.
	active *ownership.Trace
}

func (w *world) addTrace(trace *Trace, f *runningFlow) {
	selector := f.makeTuple().Selector()
	if f.SourcePortCount > 1 {
		selector.SourcePort = 0
	}
	if f.AnyProtocol {
		selector = flow.Selector{IsAnyProtocol: true, Source: selector.Source, Destination: selector.Destination}
	}
	if f.AnyProtocol && !f.FromOutside {
		selector.Destination = netip.PrefixFrom(selector.Destination.Addr(), 0).Masked()
	}
	name := fmt.Sprint("trace-", trace.Tag)
	request := &pb.TraceRequest{
		Flow: selector.Proto(), PacketCap: trace.PacketCap, MarksPerSecond: trace.MarksPerSecond, Window: durationpb.New(trace.Window),
		Deadline: durationpb.New(trace.Deadline), Directions: pb.Directions_forward_only, Probe: trace.Probe, WaitForLoss: trace.WaitForLoss, Note: name,
	}
	if f.FilterMinSize != 0 {
		request.Filter = &pb.PacketFilter{MinSize: uint32(f.FilterMinSize)}
	}
	if trace.TraceReplies {
		request.Directions = pb.Directions_both_directions
	}
	trueID, listedID := f.locateClient(trace.SubmitTime)
	stored := &storedTrace{
		Trace: trace, flow: f,
		history: &history.Trace{
			Name: name, IdempotencyKey: name, Request: request, Flows: f.senders, Paths: f.paths, StaleInventory: trueID != listedID,
			Final: &pb.Trace{Id: name, Tag: trace.Tag, Request: request},
		},
		plan: &pb.TracePlan{
			Tag: trace.Tag, HintSwitchIds: trace.HintSwitchIDs, PacketCap: trace.PacketCap, MarksPerSecond: trace.MarksPerSecond,
			Window: request.GetWindow(), Deadline: request.GetDeadline(), TransitBound: durationpb.New(w.schedule.TransitBound),
			AttachmentPeriod: durationpb.New(attachmentPeriod), TraceReplies: trace.TraceReplies, Probe: trace.Probe,
			WaitsForLoss: trace.WaitForLoss, IsBatch: trace.IsBatch,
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
			&pb.Origin{Direction: pb.Direction_forward, SwitchId: switchID, Port: f.getEntryPort(), Selector: request.GetFlow(), Filter: request.GetFilter()})
	}
	if f.AnyProtocol && !f.FromOutside {
		// The NIC's address of the other family is idle, and comes first for every second trace.
		idle := proto.CloneOf(stored.plan.Origins[0])
		if idle.Selector.SourceAddress, idle.Selector.DestinationAddress = "fd99::1", "::/0"; f.IPv6 {
			idle.Selector.SourceAddress, idle.Selector.DestinationAddress = "10.99.0.1", "0.0.0.0/0"
		}
		stored.plan.Origins = slices.Insert(stored.plan.Origins, int(trace.Tag%2), idle)
	}
	if last := f.Route[len(f.Route)-1]; trace.TraceReplies && !f.hasLoadBalancer() && slices.Contains(trace.HintSwitchIDs, last.SwitchIDs[0]) {
		stored.plan.PredictedReplyOrigins = []*pb.Origin{{Direction: pb.Direction_reply, SwitchId: last.SwitchIDs[0], Port: f.getExitPort(0)}}
		if selector, err := flow.SelectorFromProto(request.GetFlow()); err == nil && selector.Source.IsSingleIP() && selector.Destination.IsSingleIP() && !f.FromOutside &&
			f.getExitPort(0) != agent.ExternalPortName && !slices.ContainsFunc(f.Route, func(stage Stage) bool { return stage.HasSourceNAT }) {
			stored.plan.PredictedReplyOrigins[0].Selector = selector.FirstTuple().Reverse().Selector().Proto()
		}
	}
	for _, stage := range f.Route {
		if stage.StandbyID != "" {
			stored.plan.HintSwitchIds = append(slices.Clip(stored.plan.HintSwitchIds), stage.StandbyID)
			members := slices.Sorted(slices.Values([]string{stage.SwitchIDs[0], stage.StandbyID}))
			stored.plan.FailoverGroups = append(stored.plan.FailoverGroups, &pb.FailoverGroup{SwitchIds: members})
		}
	}
	if last := f.Route[len(f.Route)-1]; len(stored.plan.FailoverGroups) > 0 && !f.hasLoadBalancer() && !f.ToOutside && f.Change == nil && slices.Contains(trace.HintSwitchIDs, last.SwitchIDs[0]) {
		stored.plan.Destinations = []*pb.Destination{{
			Direction: pb.Direction_forward, Addresses: []string{f.makeTuple().Destination.String()}, Ports: []string{f.getExitPort(0)}, SwitchIds: last.SwitchIDs,
		}}
	}
	if w.schedule.OmitsFailoverGroups {
		joinRouters(stored.plan, f)
	}
	for _, switchID := range trace.HintSwitchIDs {
		w.getNode(switchID)
	}
	f.undecidedCount++
	w.history.Traces = append(w.history.Traces, stored.history)
	w.scheduleClient(stored)
}

// joinRouters adds to plan the failover group of a network's router_ids: all hints but the switches at the ends of f.
func joinRouters(plan *pb.TracePlan, f *runningFlow) {
	endIDs := slices.Concat(f.Route[0].SwitchIDs, f.Route[len(f.Route)-1].SwitchIDs)
	members := slices.DeleteFunc(slices.Sorted(slices.Values(plan.GetHintSwitchIds())), func(id string) bool { return slices.Contains(endIDs, id) })
	if members = slices.Compact(members); len(members) > 1 {
		plan.FailoverGroups = append(plan.FailoverGroups, &pb.FailoverGroup{SwitchIds: members})
	}
}

func (w *world) scheduleClient(stored *storedTrace) {
	w.clock.runAt(stored.SubmitTime, func() {
		w.commit(func() {
			w.recordCall(stored, history.CreateTrace, stored.SubmitTime)
			w.traces = append(w.traces, stored)
			w.storeState(stored, &pb.TraceState{}, 1, 0)
		})
	})
	if stored.CancelTime != 0 {
		w.clock.runAt(stored.CancelTime, func() {
			w.commit(func() {
				w.recordCall(stored, history.CancelTrace, stored.CancelTime)
				if active := stored.active; active != nil && !active.State.GetDecided() && active.State.GetRequestedEnd() == 0 {
					w.storeState(stored, requestEnd(active.State, pb.EndCause_cancel_requested), active.Version+1, 0)
				}
			})
		})
	}
	if stored.WatchTime != 0 {
		w.clock.runAt(stored.WatchTime, func() {
			for _, c := range w.collectors {
				c.requestProgress(mark.Tag(stored.Tag))
			}
		})
	}
}

// scheduleRestore carries out a RestoreStore. A restored version is unrelated to the earlier ones.
func (w *world) scheduleRestore(fault NodeFault) {
	w.clock.runAt(fault.Start, func() {
		w.clock.runAt(fault.End, w.controller.endSessions)
		version := int64(draw.Key(w.schedule.Seed).WithNumber(uint64(fault.End))>>34+1)<<layout.RestoreVersionShift + 1
		for _, stored := range w.traces {
			backup := stored.active
			w.clock.runAt(fault.End, func() {
				if stored.history.Final.GetVerdict() == nil {
					w.storeState(stored, requestEnd(backup.State, pb.EndCause_restored_from_backup), version, 0)
				}
			})
		}
	})
}

func requestEnd(encoded commit.EncodedState, cause pb.EndCause) *pb.TraceState {
	state := encoded.Decode()
	state.RequestedEnd = cause
	return state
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

// applyUpdate stores update, which leads to the state next.
func (w *world) applyUpdate(stored *storedTrace, update *pb.TraceUpdate, next *pb.TraceState, writeID uint64) {
	final := stored.history.Final
	if update.GetVerdict() != nil && final.GetVerdict() == nil {
		stored.flow.undecidedCount--
		final.Verdict, final.Evidence = update.GetVerdict(), update.GetEvidence()
		explain.SetWording(final)
		w.recordCall(stored, history.GetTrace, w.clock.now)
	}
	final.LateRecords = append(final.LateRecords, update.GetLateRecords()...)
	if !update.GetFinished() {
		w.storeState(stored, next, stored.active.Version+1, writeID)
		return
	}
	stored.active, final.AttachmentFinished = nil, true
	w.finishedCount++
	w.controller.publish(stored)
}

func (w *world) storeState(stored *storedTrace, state *pb.TraceState, version int64, writeID uint64) {
	encodedPlan, err := proto.Marshal(stored.plan)
	mustApply(err)
	stored.active = &ownership.Trace{Version: version, WriteID: writeID, EncodedPlan: encodedPlan, State: commit.EncodeState(state), SubmitTime: stored.SubmitTime}
	w.controller.publish(stored)
}

// findTrace returns the acknowledged trace with tag.
func (w *world) findTrace(tag mark.Tag) *storedTrace {
	return w.traces[slices.IndexFunc(w.traces, func(stored *storedTrace) bool { return mark.Tag(stored.Tag) == tag })]
}
