package proof

import "github.com/curiocloud/hoptrace/internal/verdict/fact"

// The details of records_incomplete that tell the kinds of gaps apart.
const (
	DiscardedRecordsDetail = "its agent discarded some"
	UnknownOutcomeDetail   = "packets entered it and were seen neither to leave nor to be dropped"
	UnobservedPathDetail   = "packets may have passed it on a path that its agent does not observe"
)

// DescribeGap returns the detail for gap, an Overflowed fact.
func DescribeGap(gap *fact.Fact) string {
	switch {
	case gap.LacksOnlyOutcomes:
		return UnknownOutcomeDetail
	case gap.IsUnobserved:
		return UnobservedPathDetail
	default:
		return DiscardedRecordsDetail
	}
}
