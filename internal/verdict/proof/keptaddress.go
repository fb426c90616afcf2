package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minSeparateLossCount is the number of runs of loss that takeovers are assumed not to cause.
// A takeover moves all packets for an address, and its end moves them back. Separate runs of loss need one each.
const minSeparateLossCount = 4

// hasReceiverKeptAddress reports whether the packets vanished between marks of their connection that reached the receiver,
// in at least minSeparateLossCount separate runs, and its NIC has discarded as many packets since they left.
// Only format 4 has this rule: an address that moves often enough gives the same evidence.
func (q *packetQuestion) hasReceiverKeptAddress() bool {
	if check := q.last.GetMarkCheck(); !q.Applies(fact.OverflowKeepsAddress) || q.last.GetFlowsDiffer() ||
		(check != pb.MarkCheck_counts_balance && check != pb.MarkCheck_link_carries_marks) {
		return false
	}
	leave, watermark := q.GetEvent(q.last), q.receiverEpoch.GetWatermark()
	if watermark.GetReceiveDropCount() == 0 || q.receiverEpoch.NewTime(watermark.GetLastReceiveDropTime()).Precedes(q.transit.Start) {
		return false
	}
	var sent, received packetset.Set
	for _, trail := range q.Evidence.GetTrails() {
		index := slices.IndexFunc(trail.GetSteps(), func(step *pb.Step) bool {
			event := q.GetEvent(step)
			return q.isSameVisit(step, q.last) && event.GetKind() == pb.EventKind_leave && event.GetPeer() == leave.GetPeer() &&
				step.GetFlowIndex() == q.last.GetFlowIndex() && !step.GetFlowsDiffer()
		})
		if index < 0 {
			continue
		}
		later := trail.GetSteps()[index+1:]
		if len(later) > 0 && q.GetEpoch(later[0]).Hop != q.receiver {
			// It may have passed the other switch.
			return false
		}
		if sent = sent.Union(trail.GetPacketIds()); len(later) > 0 {
			received = received.Union(trail.GetPacketIds())
		}
	}
	// The runs of received packets enclose one run of loss fewer.
	runCount, wasReceived := 0, false
	for packetID := range sent.All() {
		isReceived := received.Contains(packetID)
		if isReceived && !wasReceived {
			runCount++
		}
		wasReceived = isReceived
	}
	return runCount > minSeparateLossCount && watermark.GetReceiveDropCount() >= uint64(sent.Count()-received.Count())
}
