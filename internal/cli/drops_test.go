package cli

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestDropsPrintsPeriodsCausesAndTheTraceCommand(t *testing.T) {
	useServer(t, apitest.NewService().NewHandler())
	runWithInput(t.Context(), "", "drops", "--vm", "o'vm", "--since", "12h").assert(t, exitInconclusive,
		"o'vm/eth0 at host-1: At least 26442 packets dropped from 2027-01-09 21:00:00 UTC to 2027-01-10 09:00:00 UTC. Part of the period is unknown.",
		"2027-01-10 03:00:00 UTC  2027-01-10 03:25:00 UTC  25502 packets dropped", "1540 at 03:12:00", "denied: rule 120 of group",
		`hoptrace trace --vm 'o'\''vm' --nic 'eth0' --flow 'tcp 10.0.2.9:443 -> 10.0.1.5:*'`,
		"o'vm/eth1 at host-2: The drops from 2027-01-09 21:00:00 UTC to 2027-01-10 09:00:00 UTC are unknown.", "unknown: the agent does not answer", "counts, not verdicts")
	runWithInput(t.Context(), "", "drops", "--switch", "host-1", "-o", "json").assert(t, exitInconclusive, `"minute_indexes"`, `"cause": "gap_unreachable"`)
	runWithInput(t.Context(), "", "drops").assert(t, exitInvalidInput, "[vm switch]")
	runWithInput(t.Context(), "", "drops", "--vm", "vm-1", "--until", "soon").assert(t, exitInvalidInput, `until is "soon"`)
}
