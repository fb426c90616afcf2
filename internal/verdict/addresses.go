package verdict

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A reader without the evidence needs these to tell whose addresses and rules a verdict has. All steps of a group have the
// tuple of the same packet.

// findRefusedPacket returns the first packet of group if a rule or a shaper refused it and its marking is recorded, and otherwise nil.
func findRefusedPacket(analysis *proof.Analysis, group *proof.Group) *pb.RefusedPacket {
	drop := group.Site.Drop
	hasRule := drop.GetRuleId()+drop.GetRuleGroup()+drop.GetRuleText()+drop.GetRuleName()+drop.GetAllowGroups() != "" || drop.GetIsDefaultDeny()
	hasShaper := analysis.Applies(fact.ShaperOwners) && drop.GetReason() == pb.DropReason_queue_full && drop.GetDetail() != ""
	if !analysis.Applies(fact.DetailedResults) || !hasRule && !hasShaper || !startsAtOrigin(analysis, group) {
		return nil
	}
	for _, step := range group.Steps {
		if event := analysis.GetEvent(step); proto.Equal(event.GetDrop(), drop) && analysis.GetEpoch(step).GetSwitchId() == group.Site.SwitchID {
			packet := &pb.RefusedPacket{EntryPort: analysis.GetEvent(group.Steps[0]).GetPeer(), Flow: getFlow(analysis, group.Steps[0]), ExitPort: event.GetPeer()}
			if address := getFlow(analysis, step).GetDestinationAddress(); address != packet.GetFlow().GetDestinationAddress() {
				packet.TranslatedDestinationAddress = address
			}
			return packet
		}
	}
	return nil
}

// keepsDestinationAddresses returns DirectionResult.keeps_destination_addresses.
func keepsDestinationAddresses(analysis *proof.Analysis, sample *proof.Sample) bool {
	if !analysis.Applies(fact.DetailedResults) || sample.Direction != pb.Direction_forward {
		return false
	}
	prefix, err := netip.ParsePrefix(sample.Origins[0].GetSelector().GetDestinationAddress())
	return err == nil && !prefix.IsSingleIP() && !slices.ContainsFunc(sample.Groups, func(group proof.Group) bool {
		return slices.ContainsFunc(group.Steps, func(step *pb.Step) bool {
			return !startsAtOrigin(analysis, &group) || getFlow(analysis, step).GetDestinationAddress() != getFlow(analysis, group.Steps[0]).GetDestinationAddress()
		})
	})
}

func startsAtOrigin(analysis *proof.Analysis, group *proof.Group) bool {
	event := analysis.GetEvent(group.Steps[0])
	return event.GetKind() == pb.EventKind_arrive && event.GetHopIndex() == 0
}

func getFlow(analysis *proof.Analysis, step *pb.Step) *pb.Flow {
	return analysis.Evidence.Flows[step.GetFlowIndex()].GetFlow()
}
