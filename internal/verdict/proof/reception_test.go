package proof_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var linkToB = proof.Site{Kind: pb.SiteKind_before_hop, SwitchID: "b"}

func TestReceiverMustHaveWatchedTheTunnel(t *testing.T) {
	prepare := func(f *fixture) {
		f.SentTunnels = []*pb.SentTunnel{{
			SenderSwitchId: "a", ReceiverSwitchId: "b", Link: pb.Link_geneve, SourceAddress: "192.0.2.1", DestinationAddress: "192.0.2.2", DestinationPort: 6081,
		}}
		for _, epoch := range []*pb.EpochEvidence{f.b, f.standby} {
			epoch.Watermark.Reception = &pb.Reception{
				Ports: []*pb.WatchedPort{{UdpPort: 6081, Link: pb.Link_geneve}}, Senders: []*pb.WatchedSender{{Peer: "a", Addresses: []string{"192.0.2.1"}}},
			}
		}
	}
	addOutage := func(start, end int64, addresses ...string) func(*fixture) {
		return func(f *fixture) {
			f.b.Watermark.Reception.Outages = []*pb.ReceptionOutage{{Interval: &pb.Interval{Start: start, End: end}, Addresses: addresses}}
		}
	}
	runPremiseCases(t, prepare, linkToB, []premiseCase{
		{"all hold", func(*fixture) {}, "", fact.Holds},
		{"the agent states nothing", func(f *fixture) { f.getHop(f.b).IsReceptionUnknown = true }, "TunnelWatched", fact.Fails},
		{"format 5 has no such premise", func(f *fixture) { f.FormatVersion, f.getHop(f.b).IsReceptionUnknown = 5, true }, "", fact.Holds},
		{"another port", func(f *fixture) { f.SentTunnels[0].DestinationPort = 6082 }, "TunnelWatched", fact.Fails},
		{"an unknown port", func(f *fixture) { f.SentTunnels = nil }, "TunnelWatched", fact.Fails},
		{"another encapsulation", func(f *fixture) { f.b.Watermark.Reception.Ports[0].Link = pb.Link_vxlan }, "TunnelWatched", fact.Fails},
		{"every port", func(f *fixture) { f.b.Watermark.Reception.Ports = nil }, "", fact.Holds},
		{"another source", func(f *fixture) { f.SentTunnels[0].SourceAddress = "192.0.2.9" }, "TunnelWatched", fact.Fails},
		{"a translated source", func(f *fixture) {
			f.b.Watermark.Reception.Senders[0].Addresses, f.SentTunnels[0].IsSourceRecognized = []string{"198.51.100.1"}, true
		}, "", fact.Holds},
		{"the source was added later", func(f *fixture) { f.b.Watermark.Reception.Senders[0].Since = 11 * second }, "TunnelWatched", fact.Fails},
		{"the underlay was down", addOutage(9*second, 12*second), "TunnelWatched", fact.Fails},
		{"the underlay was down earlier", addOutage(second, 2*second), "", fact.Holds},
		{"another underlay was down", addOutage(9*second, 12*second, "192.0.2.3"), "", fact.Holds},
		{"the standby does not know the source", func(f *fixture) { f.standby.Watermark.Reception.Senders = nil }, "OtherReceiversComplete", fact.Fails},
	})
}

func TestNoStandbyIsExcusedWithoutEvidence(t *testing.T) {
	leaveEchoesUnanswered := func(start, end int64) func(*fixture) {
		return func(f *fixture) {
			f.stopStandby(0, 20*second)
			f.a.Watermark.AddressPeriods[0].Unanswered = []*pb.Interval{{Start: start, End: end}}
		}
	}
	overflowLaterHop := func(f *fixture) {
		f.Events = append(f.Events, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_geneve, Peer: "standby", HopIndex: 1})
		f.getHop(f.standby).IsHint, f.standby.Gaps = false, []*pb.Gap{{RecordCount: 1, FirstTime: 10 * second, LastTime: 11 * second}}
	}
	runPremiseCases(t, func(*fixture) {}, linkToB, []premiseCase{
		{"echoes had no answer around the leave", leaveEchoesUnanswered(9*second, 12*second), "OtherReceiversComplete", fact.Pending},
		{"echoes had no answer at another time", leaveEchoesUnanswered(12*second, 13*second), "", fact.Holds},
		{"the sender does not list unanswered echoes", func(f *fixture) {
			f.stopStandby(0, 20*second)
			f.a.Watermark.AddressPeriods[0].ListsUnanswered = false
		}, "OtherReceiversComplete", fact.Pending},
		{"a standby that is a later hop has overflowed", overflowLaterHop, "OtherReceiversComplete", fact.Fails},
		{"format 5 excuses that", func(f *fixture) { overflowLaterHop(f); f.FormatVersion = 5 }, "", fact.Holds},
	})
}
