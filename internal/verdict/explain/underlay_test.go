package explain

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUnderlayReportSaysWhatTheLossFollows(t *testing.T) {
	newPath := func(interfaceName string, port, lostCount, arrivedCount uint32) *pb.UnderlayPath {
		header := &pb.OuterHeader{SourceAddress: "192.0.2.1", DestinationAddress: "192.0.2.2", SourcePort: port, InterfaceName: interfaceName}
		return &pb.UnderlayPath{Header: header, LostCount: lostCount, ArrivedCount: arrivedCount}
	}
	for _, test := range []struct {
		underlay                                       *pb.UnderlayReport
		expectedWhere, expectedAction, expectedPattern string
	}{
		{&pb.UnderlayReport{}, "sent into the underlay", "check the path from a to b", "the sample does not show"},
		{&pb.UnderlayReport{FollowsInterface: true}, "only packets sent by interface eth1 of a", "check interface eth1 of a", "the loss follows interface eth1 of a"},
		{&pb.UnderlayReport{FollowsSourcePort: true}, "certain outer source ports", "find the ECMP path", "source port, and only the lost packets left by interface eth1"},
		{&pb.UnderlayReport{FollowsSize: true}, "1400 bytes or more", "raise the MTU", "the loss follows the packet size"},
		{&pb.UnderlayReport{FollowsSize: true, FollowsSourcePort: true}, "1400 bytes or more", "If it is right, check the path", "cannot separate the two"},
	} {
		test.underlay.Paths = []*pb.UnderlayPath{newPath("eth1", 50001, 20, 0), newPath("eth1", 0, 10, 0), newPath("eth0", 50002, 0, 40), newPath("eth0", 50003, 0, 30)}
		test.underlay.ArrivedSizes = &pb.SizeRange{MinBytes: 60, MaxBytes: 60}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_dropped, MarkedCount: 100, LostCount: 30, LossSites: []*pb.LossSite{{
			Kind: pb.SiteKind_before_hop, PreviousSwitchId: "a", SwitchId: "b", PacketCount: 30, Sizes: &pb.SizeRange{MinBytes: 1400, MaxBytes: 1400}, Underlay: test.underlay,
		}}})
		for _, text := range []string{FormatText(trace, Style{}), FormatMarkdown(trace)} {
			assertInOrder(t, text, test.expectedWhere, test.expectedAction, "Underlay from a to b", test.expectedPattern,
				"192.0.2.1 -> 192.0.2.2, sent by interface eth1", "30 marked packets, from UDP source port 50001 (20), others (10)", "0 marked packets",
				"sent by interface eth0", "70 marked packets, from UDP source ports 50002 (40), 50003 (30)", "lost packets had 1400 bytes, arrived ones 60 bytes")
		}
	}
}
