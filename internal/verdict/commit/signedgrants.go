package commit

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Invariant: a controller signs only the grants of TraceState.signed_epochs, and lowers those only with their agent's
// receipt. So the marks of all agents that require a signature stay under the cap, whatever collectors send.

func getOrigin(plan *pb.TracePlan, state *pb.TraceState, grant *pb.Grant) *pb.Origin {
	index := int(grant.GetOriginIndex())
	if index < len(plan.GetOrigins()) {
		return plan.GetOrigins()[index]
	}
	return state.GetAddedOrigins()[index-len(plan.GetOrigins())]
}

// SignGrants returns the grants of state, which Apply has accepted, for the agents that require a signature. The result is
// nil if no such agent can mark.
func SignGrants(plan *pb.TracePlan, state *pb.TraceState, sign func(payload []byte) (*pb.SignedMessage, error)) (*pb.SignedMessage, error) {
	if len(state.GetSignedEpochs()) == 0 || state.GetDecided() {
		return nil, nil
	}
	committed := &pb.CommittedGrants{Tag: plan.GetTag(), GrantCount: uint32(len(state.GetGrants()))}
	entries := map[[2]uint64]*pb.CommittedSampler{}
	for _, grant := range state.GetGrants() {
		if !slices.Contains(state.GetSignedEpochs(), grant.GetEpoch()) {
			continue
		}
		samplerID := uint64(grant.GetOriginIndex())
		key := [2]uint64{samplerID, grant.GetEpoch()}
		if entries[key] == nil {
			origin := getOrigin(plan, state, grant)
			entries[key] = &pb.CommittedSampler{SwitchId: origin.GetSwitchId(), Epoch: grant.GetEpoch(), Selection: &pb.Sampler{
				SamplerId: samplerID, Port: origin.GetPort(), Selector: origin.GetSelector(), Filter: origin.GetFilter(),
				Probe: plan.GetProbe(), EchoIdentifier: origin.GetEchoIdentifier(), FollowsDeliveries: origin.GetFollowsDeliveries(),
			}}
			committed.Samplers = append(committed.Samplers, entries[key])
		}
		entries[key].Grants = append(entries[key].Grants, grant.GetPacketIds())
	}
	payload, err := proto.Marshal(committed)
	if err != nil {
		return nil, err
	}
	return sign(payload)
}

func hasSignedEpochsOf(later, earlier *pb.TraceState) bool {
	epochs, stored := later.GetSignedEpochs(), earlier.GetSignedEpochs()
	return len(epochs) >= len(stored) && slices.Equal(epochs[:len(stored)], stored)
}

// ListReturningEpochs returns the epochs whose receipts an update from previous to next needs.
func ListReturningEpochs(previous, next *pb.TraceState) (epochs []uint64) {
	for index, returnedCount := range countReturnedIDs(previous.GetGrants(), next.GetGrants()) {
		if epoch := previous.GetGrants()[index].GetEpoch(); returnedCount > 0 && !slices.Contains(epochs, epoch) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// CheckReceipts returns an error if update lowers a grant that may have been signed, without its agent's receipt that the
// returned packet IDs are unused. verify returns an error unless the agent of switchID has signed receipt.
func CheckReceipts(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate, verify func(receipt *pb.SignedMessage, switchID string) error) error {
	for index, returnedCount := range countReturnedIDs(previous.GetGrants(), update.GetState().GetGrants()) {
		grant := previous.GetGrants()[index]
		if returnedCount == 0 || !slices.Contains(previous.GetSignedEpochs(), grant.GetEpoch()) {
			continue
		}
		err := errors.New("no receipt of its agent shows them unused")
		for _, receipt := range update.GetReceipts() {
			if err != nil && ShowsUnusedIDs(receipt, plan.GetTag(), grant, returnedCount) {
				err = verify(receipt, getOrigin(plan, previous, grant).GetSwitchId())
			}
		}
		if err != nil {
			return fmt.Errorf("the stored grant %d is lowered by %d packet IDs: %w", index, returnedCount, err)
		}
	}
	return nil
}

// ShowsUnusedIDs reports whether the payload of signed says that the last returnedCount IDs of grant are unused for good.
func ShowsUnusedIDs(signed *pb.SignedMessage, tag uint64, grant *pb.Grant, returnedCount uint32) bool {
	receipt := &pb.UsageReceipt{}
	if proto.Unmarshal(signed.GetPayload(), receipt) != nil || receipt.GetTag() != tag || receipt.GetEpoch() != grant.GetEpoch() {
		return false
	}
	hasReturnedID := func(used *pb.Range) bool {
		return uint64(used.GetFirst()) < getEndID(grant) && uint64(used.GetFirst())+uint64(used.GetCount()) > getEndID(grant)-uint64(returnedCount)
	}
	return slices.ContainsFunc(receipt.GetUsages(), func(usage *pb.FinalUsage) bool {
		coversGrant := usage.SamplerId == nil || usage.GetSamplerId() == uint64(grant.GetOriginIndex())
		return coversGrant && !slices.ContainsFunc(usage.GetUsedIds(), hasReturnedID)
	})
}
