package redaction

import (
	"context"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MarksForeignAddress reports whether a gateway of plan marks the packets for a public address that view gives to another tenant than tenant.
func MarksForeignAddress(ctx context.Context, view *table.View, tenant string, plan *pb.TracePlan) (bool, error) {
	o := &owner{ctx: ctx, view: view, tenants: []string{tenant}}
	isForeign := slices.ContainsFunc(plan.GetOrigins(), func(origin *pb.Origin) bool {
		return origin.GetPort() == agent.ExternalPortName && len(o.listForeignNICs(listAddresses(origin.GetSelector())[1])) > 0
	})
	return isForeign && o.err == nil, o.err
}

// hasLostNearAddress reports whether an inbound trace has marked packets for an address that is not the caller's now. Its next
// owner may have had it during the trace.
func (r *redactor) hasLostNearAddress(directions []*pb.DirectionResult) bool {
	return r.trace.GetInbound() && slices.ContainsFunc(directions, func(result *pb.DirectionResult) bool {
		return result.GetDirection() == pb.Direction_forward && slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
			address := listAddresses(node.GetFlowIn())[1]
			return node.GetHopIndex() == 0 && address.IsValid() && (len(r.listOwnNICs(address)) == 0 || len(r.listForeignNICs(address)) > 0)
		})
	})
}
