package commit

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// CheckVerdict returns an error unless the verdict of update follows from its evidence, and that evidence belongs to the
// trace. A verdict for a trace that has one is not checked, because it is not stored.
func CheckVerdict(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate) (err error) {
	if update.GetVerdict() == nil || previous.GetDecided() {
		return nil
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
	for _, grant := range evidence.GetGrants() {
		if !slices.ContainsFunc(previous.GetGrants(), func(stored *pb.Grant) bool {
			return hasSameHolder(stored, grant) && getFirstID(stored) <= getFirstID(grant) && getEndID(grant) <= getEndID(stored)
		}) {
			return fmt.Errorf("the evidence has a grant from packet ID %d that was not stored", getFirstID(grant))
		}
	}
	// A collector repeats its commit at each controller in turn, so a panic here would stop all of them.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: its check panicked: %v", verdict.ErrMalformedEvidence, cause)
		}
	}()
	return verdict.Verify(update.GetVerdict(), evidence)
}
