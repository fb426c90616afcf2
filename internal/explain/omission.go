package explain

import "fmt"

// DescribeOmission returns the notices, one or none, for the omitted_trace_count of a list or of incidents.
func DescribeOmission(omittedCount uint64) []string {
	if omittedCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("This result is incomplete: it leaves out traces that have no intact copy (up to %d).", omittedCount)}
}
