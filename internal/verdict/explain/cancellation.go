package explain

import pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"

// DescribeCancellation says what became of the stored request to cancel trace.
func DescribeCancellation(trace *pb.Trace) string {
	switch {
	case trace.GetVerdict() == nil:
		return "The cancellation is stored. The trace ends, and gets its verdict, as soon as a collector acts on it."
	case trace.GetVerdict().GetEndCause() == pb.EndCause_cancel_requested:
		return "The trace was cancelled."
	default:
		return "The cancellation had no effect: the trace had already ended."
	}
}
