package verdict

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The errors of Verify.
var (
	ErrMalformedEvidence = errors.New("malformed evidence")
	ErrUnsupported       = errors.New("the evidence does not support the verdict")
)

// Verify returns nil if evidence gives exactly claimed, by the rules of its format.
func Verify(claimed *pb.Verdict, evidence *pb.Evidence) error {
	if version := evidence.GetFormatVersion(); !fact.ExactVerdicts.AppliesTo(version) {
		return fmt.Errorf("%w: format_version is %d, expected one whose verdicts can be recomputed, such as %d", ErrMalformedEvidence, version, fact.FormatVersion)
	}
	_, err := VerifyPremises(claimed, evidence)
	return err
}

// VerifyEncoded is Verify for the encoding of a verdict, which it returns decoded. If that is the encoding of the computed
// verdict, as it is from the same release, it needs no decoding.
func VerifyEncoded(encoded []byte, evidence *pb.Evidence) (*pb.Verdict, error) {
	if fact.ExactVerdicts.AppliesTo(evidence.GetFormatVersion()) && validateEvidence(evidence) == nil {
		computed := Build(proof.Analyze(evidence))
		if computedBytes, err := proto.Marshal(computed); err == nil && string(computedBytes) == string(encoded) {
			return computed, nil
		}
	}
	claimed := &pb.Verdict{}
	if err := proto.Unmarshal(encoded, claimed); err != nil {
		return nil, err
	}
	return claimed, Verify(claimed, evidence)
}

// VerifyPremises is Verify for a stored verdict of any release. It returns the premises that evidence is too old to
// record. Such evidence must prove each packet that the verdict calls lost, by all other premises.
func VerifyPremises(claimed *pb.Verdict, evidence *pb.Evidence) (unrecorded []proof.PremiseName, err error) {
	if err := validateEvidence(evidence); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedEvidence, err)
	}
	analysis := proof.Analyze(evidence)
	computed := Build(analysis)
	if !analysis.Applies(fact.ExactVerdicts) {
		return listUnrecordedPremises(analysis, claimed), checkFormat2Verdict(analysis, claimed, computed)
	}
	if proto.Equal(claimed, computed) {
		return nil, nil
	}
	if claimedText, computedText := describeOutcome(claimed), describeOutcome(computed); claimedText != computedText {
		return nil, fmt.Errorf("%w: the verdict says %s, the evidence gives %s", ErrUnsupported, claimedText, computedText)
	}
	return nil, fmt.Errorf("%w: both give %s, but the counts, the path or other details differ", ErrUnsupported, describeOutcome(computed))
}

// CountUnusedIDs returns, for each grant of evidence, how many of its last IDs are proven unused.
func CountUnusedIDs(evidence *pb.Evidence) ([]uint32, error) {
	if err := validateEvidence(evidence); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedEvidence, err)
	}
	return proof.Analyze(evidence).UnusedCounts, nil
}

func describeOutcome(result *pb.Verdict) string {
	text := result.GetOutcome().String()
	if result.GetOutcome() == pb.Outcome_inconclusive {
		text += " (" + result.GetReason().String() + ")"
	}
	for _, direction := range result.GetDirections() {
		for _, site := range direction.GetLossSites() {
			text += fmt.Sprintf(" [%d packets %s %q, %s]", site.GetPacketCount()+site.GetUnmarkedPacketCount(), site.GetKind(), site.GetSwitchId(), site.GetDrop().GetReason())
		}
	}
	return text
}

func validateEvidence(evidence *pb.Evidence) error {
	if err := fact.CheckFormatVersion(evidence.GetFormatVersion()); err != nil {
		return err
	}
	switch {
	case !fact.SampleDescribed.AppliesTo(evidence.GetFormatVersion()) && (evidence.GetWindow() != 0 || evidence.GetCloseTime() != 0 || len(evidence.GetBalances()) > 0):
		return fmt.Errorf("format_version is %d, but it has window, close_time or balances, which that version lacks", evidence.GetFormatVersion())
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
	var granted packetset.Set
	for index, grant := range evidence.GetGrants() {
		first := uint64(grant.GetPacketIds().GetFirst())
		end := first + uint64(grant.GetPacketIds().GetCount())
		if end > uint64(evidence.GetPacketCap()) || int(grant.GetOriginIndex()) >= len(evidence.GetOrigins()) {
			return fmt.Errorf("grant %d exceeds packet_cap %d or has no origin", index, evidence.GetPacketCap())
		}
		for packetID := int(first); packetID < int(end); packetID++ {
			if granted.Contains(packetID) {
				return fmt.Errorf("grant %d overlaps another", index)
			}
			granted = granted.Add(packetID)
		}
	}
	for index, balance := range evidence.GetBalances() {
		if int(max(balance.GetFromEpochIndex(), balance.GetToEpochIndex())) >= len(evidence.GetEpochs()) {
			return fmt.Errorf("balance %d names an epoch that the evidence does not have", index)
		}
	}
	for index, loss := range evidence.GetUnmarkedLosses() {
		if int(loss.GetBalanceIndex()) >= len(evidence.GetBalances()) {
			return fmt.Errorf("unmarked loss %d has balance_index %d, expected less than %d", index, loss.GetBalanceIndex(), len(evidence.GetBalances()))
		}
	}
	for index, period := range evidence.GetMarkPeriods() {
		if slices.ContainsFunc(period.GetPacketIds(), func(packetIDs *pb.Range) bool {
			return uint64(packetIDs.GetFirst())+uint64(packetIDs.GetCount()) > uint64(evidence.GetPacketCap())
		}) {
			return fmt.Errorf("mark period %d exceeds packet_cap %d", index, evidence.GetPacketCap())
		}
	}
	if err := errors.Join(validateMarkedFlows(evidence), validateSequences(evidence)); err != nil {
		return err
	}
	var seen packetset.Set
	for index, stepGroup := range evidence.GetTrails() {
		if err := validateStepGroup(evidence, stepGroup, seen); err != nil {
			return fmt.Errorf("step group %d: %w", index, err)
		}
		seen = seen.Union(stepGroup.GetPacketIds())
	}
	return nil
}

func validateMarkedFlows(evidence *pb.Evidence) error {
	var seen packetset.Set
	for index, marked := range evidence.GetMarkedFlows() {
		if _, err := flow.SelectorFromProto(marked.GetFlow()); err != nil {
			return fmt.Errorf("marked flow %d: %w", index, err)
		}
		if len(marked.GetPacketIds()) > int(evidence.GetPacketCap())/8+1 || countSharedIDs(marked.GetPacketIds(), seen) > 0 {
			return fmt.Errorf("marked flow %d exceeds packet_cap %d or has a packet of another flow", index, evidence.GetPacketCap())
		}
		seen = seen.Union(marked.GetPacketIds())
	}
	return nil
}

func validateStepGroup(evidence *pb.Evidence, stepGroup *pb.Trail, seen packetset.Set) error {
	packetIDs := packetset.Set(stepGroup.GetPacketIds())
	if packetIDs.First() < 0 || len(stepGroup.GetSteps()) == 0 {
		return errors.New("it has no packets or no steps")
	}
	first := fact.FindGrant(evidence.GetGrants(), packetIDs.First())
	for packetID := range packetIDs.All() {
		if grant := fact.FindGrant(evidence.GetGrants(), packetID); grant == nil || grant.GetOriginIndex() != first.GetOriginIndex() ||
			fact.IsPathSearch(grant) != fact.IsPathSearch(first) || seen.Contains(packetID) {
			return fmt.Errorf("packet %d is in another step group, or its grant differs in origin or kind from the step group's first", packetID)
		}
	}
	hopIndex := uint32(0)
	for index, step := range stepGroup.GetSteps() {
		if int(step.GetEpochIndex()) >= len(evidence.GetEpochs()) || int(step.GetEventIndex()) >= len(evidence.GetEvents()) ||
			int(step.GetFlowIndex()) >= len(evidence.GetFlows()) || step.GetTimeSpan() < 0 ||
			evidence.Events[step.GetEventIndex()].GetHopIndex() < hopIndex {
			return fmt.Errorf("step %d has a value out of range or is out of order", index)
		}
		hopIndex = evidence.Events[step.GetEventIndex()].GetHopIndex()
	}
	return nil
}
