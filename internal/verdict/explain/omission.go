package explain

import (
	"fmt"
	"math"
)

// UndisclosedOmissionCount is the omitted_trace_count of an incomplete result for a caller who may not learn the number.
const UndisclosedOmissionCount = math.MaxUint32

// DescribeOmission returns the notices, one or none, for the omitted_trace_count of a list or of incidents.
func DescribeOmission(omittedCount uint64) []string {
	const notice = "This result is incomplete: it leaves out traces that have no intact copy"
	switch {
	case omittedCount == 0:
		return nil
	case omittedCount >= UndisclosedOmissionCount:
		return []string{notice + ", and whose tenants are unknown."}
	}
	return []string{fmt.Sprintf("%s (up to %d).", notice, omittedCount)}
}
