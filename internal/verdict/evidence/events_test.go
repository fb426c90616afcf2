package evidence

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// One default deny refuses the packets for the ports of many tenants.
func TestDenialsOfOneRuleKeepTheirOwnGroups(t *testing.T) {
	var log Log
	for index, drop := range []*pb.Drop{{}, {RuleName: "a"}, {IsDefaultDeny: true}, {IsDefaultDeny: true, AllowGroups: "a"}, {IsDefaultDeny: true, AllowGroups: "b"}} {
		drop.Reason, drop.RuleId = pb.DropReason_acl_deny, "7"
		if actual := log.internEvent(&pb.Event{Kind: pb.EventKind_error, Drop: drop}); int(actual) != index {
			t.Errorf("the event with {%v} has index %d, expected the new index %d", drop, actual, index)
		}
	}
}
