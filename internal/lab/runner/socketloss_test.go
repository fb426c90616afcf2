package runner

import (
	"bytes"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/report"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestSocketLossBeyondThatWithSparseMarksFailsTheGate(t *testing.T) {
	for _, test := range []struct{ sparsePacketCap, dropCount, expectedCount int }{{4, 100, 70}, {4, 30, 0}, {4, 0, 0}, {0, 100, 0}} {
		earlier, encoded := report.Build(&history.History{}, &checker.Result{}), bytes.Buffer{}
		earlier.SocketDropCount, earlier.SparsePacketCap = 30, test.sparsePacketCap
		testrequire.NoError(t, earlier.WriteJSON(&encoded))
		baseline, err := report.ParseValues(encoded.Bytes())
		testrequire.NoError(t, err)
		built := report.Build(&history.History{}, &checker.Result{Findings: chargeSocketLoss(uint64(test.dropCount), baseline)})
		if built.UnmarkedPacketsLostToTracing != test.expectedCount || built.Passed() != (test.expectedCount == 0) {
			t.Errorf("%+v: the gate counts %d packets, and passed = %t", test, built.UnmarkedPacketsLostToTracing, built.Passed())
		}
	}
}
