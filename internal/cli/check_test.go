package cli

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestCheckJoinsAllPages(t *testing.T) {
	useServer(t, apitest.NewService().NewHandler())
	runWithInput(t.Context(), "", "check").assert(t, exitInconclusive,
		"Of 2 switches, 1 can be traced in full, 0 in part and 1 not at all.", "NOT TRACEABLE (agent): host-2", `host-2: <refused>\x1b`, "Change  Start the agent.")
	runWithInput(t.Context(), "", "check", "-o", "json").assert(t, exitInconclusive, `"switch_id": "host-1"`, `"traceability": "untraceable"`)
}
