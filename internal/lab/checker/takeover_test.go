package checker

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLinkToAStandbyNeedsItsTakeoverAndItsEvidence(t *testing.T) {
	// The verdict names the link to b, which holds the address that a knows as that of the switch old.
	takeOver := func(f *fixture) {
		f.editDetails("a", ledger.Sent, func(detail *ledger.Detail) { detail.Peer, detail.Receiver = "old", "b" })
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"holder", lostBeforeB, takeOver, ""},
		{"no takeover", lostBeforeB, func(f *fixture) {
			f.editDetails("a", ledger.Sent, func(detail *ledger.Detail) { detail.Peer = "old" })
		}, "not lost there"},
		{"holder that was not armed", lostBeforeB, func(f *fixture) {
			takeOver(f)
			f.hops["b"].Rules = nil
		}, "the receiver was not armed"},
		{"holder that got the packet", lostBeforeB, func(f *fixture) {
			takeOver(f)
			f.addEvent("b", 0, at(markSecond)+2, ledger.Detail{Action: ledger.Arrived, HopIndex: 1, Peer: "a"})
		}, "not lost there"},
		{"old switch without evidence", lostBeforeB, func(f *fixture) {
			takeOver(f)
			f.getSite().SwitchId = "old"
		}, "the receiver was not armed"},
		{"edge to no switch", lostBeforeB, func(f *fixture) {
			f.direction.Nodes[1], f.direction.Edges[0] = &pb.PathNode{HopIndex: 1}, &pb.PathEdge{ToNodeIndex: 1, LostCount: 1}
		}, "lost_count is 1"},
	})
}
