package vswitch_test

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOnlyACatchAllRuleIsADefaultDeny(t *testing.T) {
	catchAll := vswitch.ACLGroup{Name: "web", Rules: []vswitch.ACLRule{{ID: "10", Allow: true, Match: ssh}, {ID: "20"}}}
	for expectedGroups, group := range map[string]vswitch.ACLGroup{"": denyWeb, "group web": catchAll} {
		runNetwork(t, func(n *network) {
			n.apply("a", newPortTables(newClientPort(), func(port *vswitch.Port) { port.IngressGroups = []string{"web"} }, group))
			n.startTrace(testFlow, 1, false)
			n.send(packet.Template{Flow: testFlow}, 1)
			n.checkEvents("a lost hop acl_deny web/20")
			if events := n.readRecords("a")[0].GetEvents(); !slices.ContainsFunc(events, func(event *pb.Event) bool {
				drop := event.GetDrop()
				return drop != nil && drop.GetAllowGroups() == expectedGroups && drop.GetIsDefaultDeny() == (expectedGroups != "")
			}) {
				n.t.Errorf("events are %v, expected a default deny only with the groups %q", events, expectedGroups)
			}
		})
	}
}
