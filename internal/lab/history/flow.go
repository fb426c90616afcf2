package history

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FlowLedger is the counts of one direction of a trace's flows. A Span in its methods selects the packets that entered
// their first switch in the periods that lie wholly in it.
type FlowLedger []*ledger.FlowCounts

// CoverPeriods returns the span that selects every packet that entered from firstTime to lastTime.
func CoverPeriods(firstTime, lastTime ledger.Time) Span {
	return Span{Start: firstTime.Add(-vswitch.CountPeriod), End: lastTime.Add(vswitch.CountPeriod)}
}

// ExcludeFiltered returns the counts of the packets that the trace's filter selects.
func (l FlowLedger) ExcludeFiltered() FlowLedger {
	return slices.DeleteFunc(slices.Clone(l), func(counts *ledger.FlowCounts) bool { return counts.IsFiltered })
}

// Sum returns the packets with action at switchID and peer. An empty ID matches any.
func (l FlowLedger) Sum(span Span, action ledger.Action, switchID, peer string) int {
	total := 0
	for _, counts := range l {
		if counts.Action == action && (switchID == "" || counts.SwitchID == switchID) && (peer == "" || counts.Peer == peer) {
			total += counts.SumWithin(span.Start, span.End)
		}
	}
	return total
}

// CountReceived returns the packets that switchID took from ports and links.
func (l FlowLedger) CountReceived(span Span, switchID string) int {
	return l.Sum(span, ledger.Entered, switchID, "") + l.Sum(span, ledger.Arrived, switchID, "")
}

// CountLostAtHop returns the copies that switchID discarded, or that vanished with its process.
func (l FlowLedger) CountLostAtHop(span Span, switchID string) int {
	vanishedCount := l.CountReceived(span, switchID) - l.Sum(span, ledger.Sent, switchID, "") - l.Sum(span, ledger.Delivered, switchID, "")
	return max(l.Sum(span, ledger.Dropped, switchID, ""), vanishedCount)
}

// CountDiscards returns the copies that switchID discarded with the logged reason.
func (l FlowLedger) CountDiscards(span Span, switchID string, reason pb.DropReason) int {
	return slices.DeleteFunc(slices.Clone(l), func(counts *ledger.FlowCounts) bool {
		return counts.Reason != reason || reason == pb.DropReason_drop_reason_unspecified
	}).Sum(span, ledger.Dropped, switchID, "")
}

// CountLostOnLink returns the copies that senderID sent and receiverID did not take. An empty ID matches any.
func (l FlowLedger) CountLostOnLink(span Span, senderID, receiverID string) int {
	return l.Sum(span, ledger.Sent, senderID, receiverID) - l.Sum(span, ledger.Arrived, receiverID, senderID)
}

// CountDisplaced returns the displaced packets inside switchID if peerID is empty, and otherwise on the link between the two.
func (l FlowLedger) CountDisplaced(span Span, switchID, peerID string) int {
	return l.sumAtPosition(span, ledger.Displaced, switchID, peerID)
}

// CountPossiblyDisplaced is CountDisplaced for ledger.PossiblyDisplaced. The next hop or link has the same packets as
// displaced, so a sum over several positions may include it only for the last.
func (l FlowLedger) CountPossiblyDisplaced(span Span, switchID, peerID string) int {
	return l.sumAtPosition(span, ledger.PossiblyDisplaced, switchID, peerID)
}

func (l FlowLedger) sumAtPosition(span Span, action ledger.Action, switchID, peerID string) int {
	total := 0
	for _, counts := range l {
		if counts.Action == action && (counts.SwitchID == switchID && counts.Peer == peerID || counts.SwitchID == peerID && counts.Peer == switchID) {
			total += counts.SumWithin(span.Start, span.End)
		}
	}
	return total
}

// CountLostCopies returns the losses at all hops and links. With duplicates it exceeds CountUndelivered.
func (l FlowLedger) CountLostCopies(span Span) int {
	return l.CountLostAtHop(span, "") + l.CountLostOnLink(span, "", "")
}

// CountUndelivered returns a lower bound on the packets of which no copy was delivered.
func (l FlowLedger) CountUndelivered(span Span) int {
	return max(0, l.Sum(span, ledger.Entered, "", "")-l.Sum(span, ledger.Delivered, "", ""))
}
