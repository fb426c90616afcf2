package commit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// CheckEvidence returns an error unless the evidence of update belongs to the trace, gives its verdict, and proves that
// the packet IDs which it takes out of stored grants are unused. A verdict for a trace that has one is not checked, because
// it is not stored.
func CheckEvidence(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate) error {
	return checkEvidence(plan, previous, update, func() error { return verdict.Verify(update.GetVerdict(), update.GetEvidence()) })
}

func checkEvidence(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate, verifyVerdict func() error) (err error) {
	returnedCounts, isDeciding := countReturnedIDs(previous.GetGrants(), update.GetState().GetGrants()), update.GetVerdict() != nil && !previous.GetDecided()
	switch {
	case returnedCounts == nil && !isDeciding:
		return nil
	case returnedCounts != nil && (isDeciding || previous.GetDecided()):
		return errors.New("a stored grant is lowered with or after the verdict")
	case returnedCounts != nil && update.GetEvidence() == nil:
		return errors.New("a stored grant is lowered without evidence that its last packet IDs are unused")
	}
	evidence := update.GetEvidence()
	switch transitBound := plan.GetTransitBound().AsDuration(); {
	case evidence.GetTag() != plan.GetTag():
		return fmt.Errorf("the evidence has tag %d, expected %d", evidence.GetTag(), plan.GetTag())
	case evidence.GetPacketCap() != plan.GetPacketCap():
		return fmt.Errorf("the evidence has packet_cap %d, expected %d", evidence.GetPacketCap(), plan.GetPacketCap())
	case time.Duration(evidence.GetTransitBound()) != transitBound:
		return fmt.Errorf("the evidence has transit_bound %s, expected %s", time.Duration(evidence.GetTransitBound()), transitBound)
	case evidence.GetProbe() != plan.GetProbe():
		return fmt.Errorf("the evidence has probe %t, expected %t", evidence.GetProbe(), plan.GetProbe())
	}
	// Without a grant, or with a part of one, the evidence would not have to account for the other packet IDs.
	if !slices.EqualFunc(evidence.GetGrants(), previous.GetGrants(), func(left, right *pb.Grant) bool { return proto.Equal(left, right) }) {
		return errors.New("the grants of the evidence differ from the stored ones")
	}
	// A collector repeats its commit at each controller in turn, so a panic here would stop all of them.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: its check panicked: %v", verdict.ErrMalformedEvidence, cause)
		}
	}()
	if isDeciding {
		return verifyVerdict()
	}
	unusedCounts, err := verdict.CountUnusedIDs(evidence)
	for index, unusedCount := range unusedCounts {
		if returnedCounts[index] > unusedCount {
			return fmt.Errorf("the stored grant %d is lowered by %d packet IDs, expected at most the %d that the evidence proves unused", index, returnedCounts[index], unusedCount)
		}
	}
	return err
}
