package simulation

import (
	"fmt"
	"strings"
	"testing"
)

// The outages take 5% of the flow, which the marks after the first miss with a probability of about 1%.
func TestWaitForLossNamesShortRecurringOutages(t *testing.T) {
	const seedCount, minMatchCount = 12, 11
	t.Parallel()
	var script strings.Builder
	script.WriteString("\nflow packets_per_second=50 pattern=poisson reply\n stage switch_ids=a\n stage switch_ids=r\n stage switch_ids=b\n" +
		"trace tag=1 submit_time=9.3s packet_cap=300 marks_per_second=30 window=10m deadline=14m trace_replies wait_for_loss\n")
	for second := 23; second < 620; second += 10 {
		fmt.Fprintf(&script, "network-fault kind=drop switch_id=r id=outage-%[1]d flows=1 start=%[1]ds end=%[1]d.5s\n", second)
	}
	if matchCount := countVerdicts(t, script.String(), "forward_site=r", seedCount); matchCount < minMatchCount {
		t.Errorf("%d of %d verdicts name r, expected at least %d", matchCount, seedCount, minMatchCount)
	}
}
