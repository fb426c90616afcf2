package verdict

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/packetset"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The errors of Verify.
var (
	ErrMalformedEvidence = errors.New("malformed evidence")
	ErrUnsupported       = errors.New("the evidence does not support the verdict")
)

// Verify recomputes the verdict of evidence, and returns nil if it equals claimed.
func Verify(claimed *pb.Verdict, evidence *pb.Evidence) error {
	if err := validateEvidence(evidence); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedEvidence, err)
	}
	computed := Decide(evidence)
	if proto.Equal(claimed, computed) {
		return nil
	}
	difference := fmt.Sprintf("both give %s, but the counts, the path or other details differ", describeOutcome(computed))
	if claimedText, computedText := describeOutcome(claimed), describeOutcome(computed); claimedText != computedText {
		difference = fmt.Sprintf("the verdict says %s, the evidence gives %s", claimedText, computedText)
	}
	if version := evidence.GetFormatVersion(); version != FormatVersion {
		return fmt.Errorf("%w by the rules of format_version %d: %s; it has format_version %d, so check it with the program that decided it",
			ErrUnsupported, FormatVersion, difference, version)
	}
	return fmt.Errorf("%w: %s", ErrUnsupported, difference)
}

func describeOutcome(result *pb.Verdict) string {
	text := result.GetOutcome().String()
	if result.GetOutcome() == pb.Outcome_inconclusive {
		text += " (" + result.GetReason().String() + ")"
	}
	for _, direction := range result.GetDirections() {
		for _, site := range direction.GetLossSites() {
			text += fmt.Sprintf(" [%d packets %s %q, %s]", site.GetPacketCount(), site.GetKind(), site.GetSwitchId(), site.GetDrop().GetReason())
		}
	}
	return text
}

func validateEvidence(evidence *pb.Evidence) error {
	switch {
	case evidence.GetFormatVersion() < 1 || evidence.GetFormatVersion() > FormatVersion:
		return fmt.Errorf("format_version is %d, expected 1 to %d", evidence.GetFormatVersion(), FormatVersion)
	case evidence.GetTransitBound() <= 0:
		return fmt.Errorf("transit_bound is %d, expected a positive duration", evidence.GetTransitBound())
	case evidence.GetPacketCap() > uint32(mark.MaxPacketID)+1:
		return fmt.Errorf("packet_cap is %d, expected at most %d", evidence.GetPacketCap(), uint32(mark.MaxPacketID)+1)
	case len(evidence.GetOrigins()) == 0 || evidence.Origins[0].GetDirection() != pb.Direction_forward:
		return errors.New("origins does not start with a forward origin")
	}
	if err := wire.ValidateBatch(&pb.RecordBatch{Events: evidence.GetEvents()}); err != nil {
		return err
	}
	nextID := uint64(0)
	for index, grant := range evidence.GetGrants() {
		first := uint64(grant.GetPacketIds().GetFirst())
		end := first + uint64(grant.GetPacketIds().GetCount())
		if first < nextID || end > uint64(evidence.GetPacketCap()) || int(grant.GetOriginIndex()) >= len(evidence.GetOrigins()) {
			return fmt.Errorf("grant %d overlaps another, exceeds packet_cap %d or has no origin", index, evidence.GetPacketCap())
		}
		nextID = end
	}
	var seen packetset.Set
	for index, trail := range evidence.GetTrails() {
		if err := validateTrail(evidence, trail, seen); err != nil {
			return fmt.Errorf("trail %d: %w", index, err)
		}
		seen = seen.Union(trail.GetPacketIds())
	}
	return nil
}

func validateTrail(evidence *pb.Evidence, trail *pb.Trail, seen packetset.Set) error {
	packetIDs := packetset.Set(trail.GetPacketIds())
	if packetIDs.First() < 0 || len(trail.GetSteps()) == 0 {
		return errors.New("it has no packets or no steps")
	}
	originIndex := FindGrant(evidence.GetGrants(), packetIDs.First()).GetOriginIndex()
	for packetID := range packetIDs.All() {
		if grant := FindGrant(evidence.GetGrants(), packetID); grant == nil || grant.GetOriginIndex() != originIndex || seen.Contains(packetID) {
			return fmt.Errorf("packet %d is in another trail, or was not granted to the trail's origin", packetID)
		}
	}
	hopIndex := uint32(0)
	for index, step := range trail.GetSteps() {
		if int(step.GetEpochIndex()) >= len(evidence.GetEpochs()) || int(step.GetEventIndex()) >= len(evidence.GetEvents()) ||
			int(step.GetFlowIndex()) >= len(evidence.GetFlows()) || step.GetTimeSpan() < 0 ||
			evidence.Events[step.GetEventIndex()].GetHopIndex() < hopIndex {
			return fmt.Errorf("step %d has a value out of range or is out of order", index)
		}
		hopIndex = evidence.Events[step.GetEventIndex()].GetHopIndex()
	}
	return nil
}
