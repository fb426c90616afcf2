// Package commit holds the rules that a controller applies to the updates that collectors propose. It has no I/O.
package commit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Check applies every rule but CheckReceipts: it is Apply and CheckEvidence together.
func Check(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate) (*pb.TraceState, error) {
	next, err := Apply(plan, previous, update)
	if err == nil {
		err = CheckEvidence(plan, previous, update)
	}
	return next, err
}

// Apply returns the state that follows previous, or an error if update breaks the cap or changes what is final. The
// result may be update.State itself. Invariant: decided is set in the write that stores the verdict and is never cleared,
// so a compare-and-swap on the state makes the verdict write-once.
func Apply(plan *pb.TracePlan, previous *pb.TraceState, update *pb.TraceUpdate) (*pb.TraceState, error) {
	next := cmp.Or(update.GetState(), previous, &pb.TraceState{})
	hasVerdict := previous.GetDecided() || update.GetVerdict() != nil
	switch {
	case !hasVerdict && (next.GetDecided() || update.GetFinished() || len(update.GetLateRecords()) > 0):
		return nil, errors.New("decided, finished or late_records is set, but the trace has no verdict")
	case next.GetRequestedEnd() != previous.GetRequestedEnd():
		return nil, fmt.Errorf("requested_end is %s, expected it to stay %s", next.GetRequestedEnd(), previous.GetRequestedEnd())
	case !hasOriginsOf(next, previous):
		return nil, fmt.Errorf("added_origins does not start with the %d stored origins", len(previous.GetAddedOrigins()))
	case !hasSignedEpochsOf(next, previous):
		return nil, fmt.Errorf("signed_epochs does not start with the %d stored epochs", len(previous.GetSignedEpochs()))
	}
	if err := checkGrantChange(previous, next.GetGrants()); err != nil {
		return nil, err
	}
	if err := checkGrantRanges(plan, next); err != nil {
		return nil, err
	}
	if next.GetDecided() != hasVerdict {
		next = proto.CloneOf(next)
		next.Decided = true
	}
	return next, nil
}

// CanFollow reports whether some sequence of updates leads from earlier to later. After a restore, none may.
func CanFollow(later, earlier *pb.TraceState) bool {
	return (later.GetDecided() || !earlier.GetDecided()) && hasOriginsOf(later, earlier) && checkStoredGrants(earlier.GetGrants(), later.GetGrants()) == nil
}

func hasOriginsOf(later, earlier *pb.TraceState) bool {
	origins, stored := later.GetAddedOrigins(), earlier.GetAddedOrigins()
	return len(origins) >= len(stored) && slices.EqualFunc(origins[:len(stored)], stored, func(a, b *pb.Origin) bool { return proto.Equal(a, b) })
}
