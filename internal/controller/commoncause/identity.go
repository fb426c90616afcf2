package commoncause

import (
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// HashIncident covers what stays equal while an incident gains traces and members, and nothing else. site and unproven are what is
// true of all its members. cause is nil for a single finding; otherwise memberSite is the site of any one member.
func HashIncident(cause *pb.CommonCause, site *pb.LossSite, unproven *pb.Uncertainty, memberSite *pb.LossSite) uint64 {
	drop := site.GetDrop()
	senderID := cmp.Or(site.GetPreviousSwitchId(), unproven.GetLastSeenSwitchId())
	if site.GetReceiverNicDropped() {
		senderID = ""
	}
	// Tickets and links have the hashes of groups, so the order of their fields is fixed.
	identity := []any{cause.GetScope(), cause.GetSymptom(), cause.GetSwitchId(), cause.GetZone(), cause.GetRack(), drop.GetReason(), drop.GetRuleGroup(), drop.GetRuleId()}
	switch {
	case cause == nil:
		identity = append(identity, site.GetKind(), site.GetSwitchId(), senderID, unproven.GetReason(), unproven.GetSwitchId())
	case cause.GetScope() == pb.CauseScope_scope_link:
		identity = append(identity, senderID)
	case cause.GetScope() == pb.CauseScope_scope_rule:
		identity = append(identity, memberSite.GetDrop().GetRuleText(), memberSite.GetDrop().GetAllowGroups())
	}
	return xxhash.Sum64(fmt.Appendf(nil, "%q", identity))
}
