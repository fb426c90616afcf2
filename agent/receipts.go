package agent

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A controller grants packet IDs again only with the agent's signed receipt that they are unused. A receipt accompanies each
// report that proves that, so a collector never has to ask for one.

// receipt returns a signed pb.UsageReceipt. Its first call signs, and must be made without the agent's mutex. The result is
// nil if signing fails; a controller then refuses to grant the IDs again.
type receipt func() *pb.SignedMessage

func (a *Agent) newReceipt(tag mark.Tag, epoch uint64, listUsages func() []*pb.FinalUsage) receipt {
	return sync.OnceValue(func() *pb.SignedMessage {
		payload, _ := proto.Marshal(&pb.UsageReceipt{Tag: uint64(tag), Epoch: epoch, Usages: listUsages()}) // It has no string, which alone can fail.
		signed, _ := a.config.Signer.SignMessage(payload)
		return signed
	})
}

// updateReceipt returns the receipt for the closed samplers of t, or nil if it needs none.
func (a *Agent) updateReceipt(t *trace) receipt {
	if a.config.Signer == nil {
		return nil
	}
	var usages []*pb.FinalUsage
	for _, s := range t.samplers {
		if s.isClosed() && !s.countsOnly {
			usages = append(usages, &pb.FinalUsage{SamplerId: new(s.id), UsedIds: s.listUsedIDs()})
		}
	}
	if len(usages) > t.receiptUsageCount {
		t.receipt, t.receiptUsageCount = a.newReceipt(t.tag, t.epoch, func() []*pb.FinalUsage { return usages }), len(usages)
	}
	return t.receipt
}

func (s *sampler) listUsedIDs() (usedIDs []*pb.Range) {
	remainingCount := s.markedCount
	for _, grant := range s.grants {
		if count := min(grant.count, remainingCount); count > 0 {
			usedIDs, remainingCount = append(usedIDs, &pb.Range{First: grant.first, Count: count}), remainingCount-count
		}
	}
	return usedIDs
}

// newExpiryReceipt returns the receipt for the epoch of t, which has been stopped.
func (a *Agent) newExpiryReceipt(t *trace) receipt {
	if a.config.Signer == nil {
		return nil
	}
	usage := &pb.FinalUsage{}
	for _, s := range t.samplers {
		usage.UsedIds = append(usage.UsedIds, s.listUsedIDs()...)
	}
	return a.newReceipt(t.tag, t.epoch, func() []*pb.FinalUsage { return []*pb.FinalUsage{usage} })
}

// newRecoveryReceipt returns the receipt for an epoch of an earlier agent, or nil if records of its log are missing.
func (a *Agent) newRecoveryReceipt(tag mark.Tag, epoch uint64, log *recordLog) receipt {
	if a.config.Signer == nil || !log.records.isRecoverable() {
		return nil
	}
	var recordedIDs packetset.Set
	records := log.records.copyRange(0, log.records.count)
	for _, record := range records.listRecords {
		recordedIDs = recordedIDs.Add(int(record.PacketID))
	}
	return a.newReceipt(tag, epoch, func() []*pb.FinalUsage {
		usage := &pb.FinalUsage{}
		for packetID := range uint32(8 * len(recordedIDs)) {
			switch lastIndex := len(usage.UsedIds) - 1; {
			case !recordedIDs.Contains(int(packetID)):
			case packetID > 0 && recordedIDs.Contains(int(packetID-1)):
				usage.UsedIds[lastIndex].Count++
			default:
				usage.UsedIds = append(usage.UsedIds, &pb.Range{First: packetID, Count: 1})
			}
		}
		return []*pb.FinalUsage{usage}
	})
}

// pendingReceipt is the receipt of an ended epoch in a status that is yet to be sent.
type pendingReceipt struct {
	epoch *pb.EndedEpoch
	sign  receipt
}

// listPendingReceipts returns the receipts that the ended epochs of statuses need.
func (a *Agent) listPendingReceipts(statuses []*pb.HopStatus) (pending []pendingReceipt) {
	for _, status := range statuses {
		for _, described := range status.GetEndedEpochs() {
			if ended := a.findEndedEpoch(mark.Tag(status.GetTag()), described.GetEpoch()); ended != nil && ended.receipt != nil {
				pending = append(pending, pendingReceipt{described, ended.receipt})
			}
		}
	}
	return pending
}
