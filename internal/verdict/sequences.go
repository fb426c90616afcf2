package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// validateSequences checks that each watermark has passed: the collector held every record before it, or its gap.
func validateSequences(evidence *pb.Evidence) error {
	if !fact.SequencesCovered.AppliesTo(evidence.GetFormatVersion()) {
		return nil
	}
	for _, epoch := range evidence.GetEpochs() {
		ranges := slices.Concat(epoch.GetSequences(), epoch.GetOmittedSequences())
		for _, gap := range epoch.GetGaps() {
			ranges = append(ranges, &pb.Range{First: gap.GetFirstSequence(), Count: gap.GetRecordCount()})
		}
		slices.SortFunc(ranges, func(left, right *pb.Range) int { return cmp.Compare(left.GetFirst(), right.GetFirst()) })
		var heldCount uint64
		for _, held := range ranges {
			if first := uint64(held.GetFirst()); first <= heldCount {
				heldCount = max(heldCount, first+uint64(held.GetCount()))
			}
		}
		if recordCount := epoch.GetWatermark().GetRecordCount(); heldCount < uint64(recordCount) {
			return fmt.Errorf("the watermark of %q has record_count %d, but the record with the sequence number %d is not listed", epoch.GetSwitchId(), recordCount, heldCount)
		}
	}
	return nil
}
