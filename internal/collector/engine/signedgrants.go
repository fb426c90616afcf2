package engine

import (
	"bytes"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxReceiptCount bounds the receipts of one epoch. An agent signs one for each of its 64 samplers, and one at the end.
const maxReceiptCount = 128

// signedEpoch is an epoch of an agent that requires signed grants.
type signedEpoch struct {
	// verifiedGrantCount is the highest HopStatus.verified_grant_count.
	verifiedGrantCount uint32
	receipts           []*pb.SignedMessage
}

// grantRelay passes a controller's signatures to the agents of one trace, and their receipts to the controller. It is indexed by epoch.
type grantRelay map[uint64]signedEpoch

func (r grantRelay) noteStatus(status *pb.HopStatus) {
	if status.VerifiedGrantCount != nil {
		known := r[status.GetEpoch()]
		known.verifiedGrantCount = max(known.verifiedGrantCount, status.GetVerifiedGrantCount())
		r[status.GetEpoch()] = known
	}
	for _, ended := range status.GetEndedEpochs() {
		r.noteReceipt(ended.GetEpoch(), ended.GetReceipt())
	}
}

func (r grantRelay) noteReceipt(epoch uint64, receipt *pb.SignedMessage) {
	known := r[epoch]
	isKnown := slices.ContainsFunc(known.receipts, func(other *pb.SignedMessage) bool { return bytes.Equal(other.GetPayload(), receipt.GetPayload()) })
	if receipt != nil && !isKnown && len(known.receipts) < maxReceiptCount {
		known.receipts = append(known.receipts, receipt)
		r[epoch] = known
	}
}

// canReturnIDs is tracer.Config.CanReturnIDs. An agent that was downgraded serves its predecessor's records without a receipt.
func (r grantRelay) canReturnIDs(trace *assignedTrace, grant *pb.Grant, count uint32) bool {
	return !slices.Contains(trace.state.GetSignedEpochs(), grant.GetEpoch()) || slices.ContainsFunc(r[grant.GetEpoch()].receipts, func(receipt *pb.SignedMessage) bool {
		return commit.ShowsUnusedIDs(receipt, trace.plan.GetTag(), grant, count)
	})
}

// completeUpdate asks for the signature of the new grants of update, and adds the receipts for those that it lowers.
func (r grantRelay) completeUpdate(update *pb.TraceUpdate, stored *pb.TraceState) {
	state := update.GetState()
	for _, grant := range state.GetGrants()[min(len(stored.GetGrants()), len(state.GetGrants())):] {
		if _, isSigned := r[grant.GetEpoch()]; isSigned && !slices.Contains(state.GetSignedEpochs(), grant.GetEpoch()) {
			state.SignedEpochs = append(state.SignedEpochs, grant.GetEpoch())
		}
	}
	for _, epoch := range commit.ListReturningEpochs(stored, state) {
		update.Receipts = append(update.Receipts, r[epoch].receipts...)
	}
}

// completeRequests adds the signed grants of trace to each request whose agent has not confirmed that it has its own.
func (r grantRelay) completeRequests(message *pb.CollectorMessage, trace *assignedTrace) {
	lacksSignature := func(sampler *pb.Sampler) bool {
		grants := trace.state.GetGrants()
		known, isSigned := r[sampler.GetGrantEpoch()]
		return isSigned && slices.ContainsFunc(grants[min(len(grants), int(known.verifiedGrantCount)):], func(grant *pb.Grant) bool {
			return grant.GetEpoch() == sampler.GetGrantEpoch()
		})
	}
	for _, request := range message.GetSubscribes() {
		if slices.ContainsFunc(request.GetSamplers(), lacksSignature) {
			request.CommittedGrants = trace.committedGrants
		}
	}
}
