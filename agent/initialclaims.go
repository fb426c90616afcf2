package agent

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// applyInitialClaims applies the initial claims of request, which was sent at about sendTime. An error in that time only moves
// the start of a claim, which the statuses report.
func (a *Agent) applyInitialClaims(s *subscription, request *pb.Subscribe, sendTime time.Duration) {
	if len(request.GetInitialClaims()) == 0 {
		return
	}
	converted := &pb.Subscribe{ClaimEpoch: s.trace.epoch, MaxVisitCount: request.GetMaxVisitCount(), HasManyConnections: request.GetHasManyConnections()}
	for _, initial := range request.GetInitialClaims() {
		converted.Claims = append(converted.Claims, &pb.Claim{
			ClaimId: initial.GetClaimId(), Peer: initial.GetPeer(), Flow: initial.GetFlow(), HopIndex: initial.GetHopIndex(), PacketId: initial.GetPacketId(),
			Since: int64(sendTime - clampLease(-initial.GetSince())), IsShared: initial.GetIsShared(),
		})
	}
	a.applyClaims(s, converted)
}
