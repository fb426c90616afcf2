package explain

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDropOfATunnelPacketNamesItsPeer(t *testing.T) {
	for peer, drop := range map[string]*pb.Drop{
		"host-2":            {Reason: pb.DropReason_no_neighbor, TunnelPeer: "host-2"},
		"the tunnel's peer": {Reason: pb.DropReason_no_neighbor, Detail: "kernel reason NEIGH_FAILED, for the tunnel packet"},
	} {
		trace := buildTrace(&pb.DirectionResult{
			Outcome: pb.Outcome_dropped, MarkedCount: 9, LostCount: 9, LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "host-1", PacketCount: 9, Drop: drop}},
		})
		trace.Verdict.FormatVersion = fact.FormatVersion
		if lead := FormatLead(trace); !strings.HasPrefix(lead.GetAction(), "Underlay team: check whether "+peer) || lead.GetCustomer() != lossMessage {
			t.Errorf("the lead for {%v} is {%v}, expected the underlay team to check %s, and no request to the customer", drop, lead, peer)
		}
	}
}
