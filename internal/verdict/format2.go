package verdict

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listUnrecordedPremises returns those that a verdict from evidence of format 2 would need today.
func listUnrecordedPremises(analysis *proof.Analysis, claimed *pb.Verdict) []proof.PremiseName {
	switch {
	case claimed.GetOutcome() == pb.Outcome_no_loss:
		return proof.UnrecordedNoLossPremises
	case claimed.GetOutcome() == pb.Outcome_inconclusive:
		return nil
	}
	return analysis.UnrecordedPremises
}

// checkFormat2Verdict checks the claims of a verdict from evidence of format 2 against computed, which is
// what that evidence proves. Its reasons for unproven packets blame nobody, and are not compared.
func checkFormat2Verdict(analysis *proof.Analysis, claimed, computed *pb.Verdict) error {
	if len(claimed.GetDirections()) != len(computed.GetDirections()) || claimed.GetEndCause() != computed.GetEndCause() ||
		claimed.GetProbe() != computed.GetProbe() || !proto.Equal(claimed.GetTransitBound(), computed.GetTransitBound()) {
		return fmt.Errorf("%w: the directions, end_cause, probe or transit_bound differ", ErrUnsupported)
	}
	var deciding *pb.DirectionResult
	for index, direction := range claimed.GetDirections() {
		if err := checkFormat2Direction(analysis, &analysis.Samples[index], direction, computed.Directions[index]); err != nil {
			return fmt.Errorf("%w: %s: %w", ErrUnsupported, direction.GetDirection(), err)
		}
		if direction.GetDirection() == claimed.GetDirection() {
			deciding = direction
		}
	}
	if deciding.GetOutcome() != claimed.GetOutcome() || deciding.GetCause().GetReason() != claimed.GetReason() ||
		slices.ContainsFunc(claimed.GetDirections(), func(other *pb.DirectionResult) bool {
			return countLargestSite(other) > countLargestSite(deciding) || (claimed.GetOutcome() == pb.Outcome_no_loss && other.GetUnprovenCount() > 0)
		}) {
		return fmt.Errorf("%w: the verdict says %s, which is not the result of its directions", ErrUnsupported, describeOutcome(claimed))
	}
	return nil
}

// listLostIDs returns the packets of sample of which a part is proven lost at site.
func listLostIDs(analysis *proof.Analysis, sample *proof.Sample, site *pb.LossSite) (packetIDs packetset.Set) {
	for _, group := range sample.Groups {
		if group.State != pb.Fate_lost {
			continue
		}
		for part := range analysis.ConcludeParts(group.Steps) {
			if part.State == pb.Fate_lost && isSameSite(site, newLossSite(part.Site)) {
				packetIDs = packetIDs.Union(group.PacketIDs)
			}
		}
	}
	return packetIDs
}

func checkFormat2Direction(analysis *proof.Analysis, sample *proof.Sample, claimed, computed *pb.DirectionResult) error {
	var lostCount uint32
	for _, site := range claimed.GetLossSites() {
		packetIDs, provenIDs := packetset.Set(site.GetPacketIds()), listLostIDs(analysis, sample, site)
		if lostCount += site.GetPacketCount(); packetIDs.Count() != int(site.GetPacketCount()) || site.GetPacketCount() > countLargestSite(claimed) ||
			provenIDs.Count() != slices.Clone(provenIDs).Union(packetIDs).Count() {
			return fmt.Errorf("the loss of %d packets %s %q is not proven", site.GetPacketCount(), site.GetKind(), site.GetSwitchId())
		}
	}
	// Release 0.1.0 had further premises for links, but none for a hop.
	for _, site := range computed.GetLossSites() {
		if site.GetKind() == pb.SiteKind_at_hop && !slices.ContainsFunc(claimed.GetLossSites(), func(other *pb.LossSite) bool { return isSameSite(other, site) }) {
			return fmt.Errorf("the proven loss of %d packets %s %q is omitted", site.GetPacketCount(), site.GetKind(), site.GetSwitchId())
		}
	}
	expected := claimed.GetOutcome()
	switch {
	case lostCount > 0:
		expected = getSiteOutcome(claimed.LossSites[0])
	case expected != pb.Outcome_no_loss || claimed.GetDeliveredCount() == 0 || computed.GetLostCount() > 0 || computed.GetUnprovenCount() > claimed.GetDiscoveryCount():
		expected = pb.Outcome_inconclusive
	}
	if claimed.GetOutcome() != expected || claimed.GetLostCount() != lostCount || claimed.GetMarkedCount() != computed.GetMarkedCount() ||
		claimed.GetDeliveredCount() > computed.GetDeliveredCount() {
		return fmt.Errorf("the verdict says %s with %d marked, %d delivered and %d lost packets, the evidence gives %s with %d, %d and %d",
			claimed.GetOutcome(), claimed.GetMarkedCount(), claimed.GetDeliveredCount(), claimed.GetLostCount(),
			expected, computed.GetMarkedCount(), computed.GetDeliveredCount(), lostCount)
	}
	return nil
}
