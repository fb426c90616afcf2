package tracer

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Progress returns the provisional counts. Advance must follow, because the hops then flush more often for a while.
func (t *Tracer) Progress(now time.Duration) *pb.Progress {
	t.setTime(now)
	t.watchedUntil = t.now + timing.watchDuration
	progress := &pb.Progress{Phase: pb.Phase_arming_hops}
	switch {
	case t.phase >= attaching:
		return &pb.Progress{Phase: pb.Phase_awaiting_proof}
	case t.phase == proving:
		progress.Phase = pb.Phase_awaiting_proof
	case t.hasOrigin(func(o *origin) bool { return o.isOpen() && o.limit.desired > 0 }):
		progress.Phase = pb.Phase_marking_packets
	}
	directions := verdict.Decide(t.summarize().Evidence).GetDirections()
	progress.Notices = t.listNotices(directions)
	for _, direction := range directions {
		for _, node := range direction.GetNodes() {
			node.LostCount = 0
			if len(node.GetExits()) > 0 { // A controller of 0.4.0 would return these ports without redaction.
				node.Exits, node.ExitPort = nil, ""
			}
		}
		for _, edge := range direction.GetEdges() {
			edge.LostCount = 0
		}
		progress.Directions = append(progress.Directions, &pb.DirectionResult{
			Direction: direction.GetDirection(), Nodes: direction.GetNodes(), Edges: direction.GetEdges(), MatchedCount: direction.GetMatchedCount(),
			MarkedCount: direction.GetMarkedCount(), DeliveredCount: direction.GetDeliveredCount(), DiscoveryCount: direction.GetDiscoveryCount(),
			CanProbe: direction.GetCanProbe(),
		})
	}
	return progress
}

// listNotices returns the hops that do not answer, with the packets that were sent to them, and says if nothing has matched.
func (t *Tracer) listNotices(directions []*pb.DirectionResult) (notices []*pb.Uncertainty) {
	for _, s := range t.sessions {
		duration := s.measureOutage(t.now)
		if !s.isOnPath || duration < timing.answerTimeout || s.hasLocalFailure() || t.isCutOff(s) {
			continue
		}
		notice := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: s.switchID, Detail: s.failure, UnreachableDuration: durationpb.New(duration)}
		for _, direction := range directions {
			for _, group := range direction.GetUncertainties() {
				if group.GetSwitchId() == s.switchID && group.GetLastSeenSwitchId() != "" {
					notice.PacketCount, notice.LastSeenSwitchId = notice.PacketCount+group.GetPacketCount(), group.GetLastSeenSwitchId()
				}
			}
		}
		notices = append(notices, notice)
	}
	for _, o := range t.origins {
		if directions[0].GetMatchedCount() == 0 && o.isOpen() && o.session.state == pb.ArmState_armed && t.now >= o.stateTime+timing.noTrafficNoticeDelay {
			return append(notices, &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic, SwitchId: o.GetSwitchId()})
		}
	}
	return notices
}
