package switchhost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestDrainAcrossTwoSlowRoundsIsRecordedAsAStall(t *testing.T) {
	for roundDuration, expectedCount := range map[time.Duration]int{550 * time.Millisecond: 1, 350 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			log, err := eventlog.NewWriter(directory)
			testrequire.NoError(t, err)
			w := &worker{fleet: &fleet{clock: ledger.NewClock(ledger.ReadMachineTime())}, log: log}
			queue := &receiveQueue{owner: &hostedSwitch{Switch: &vswitch.Switch{}, id: "a", worker: w}, worker: w}
			time.Sleep(time.Minute)
			queue.requestDrain(func() {})
			time.Sleep(roundDuration)
			w.tasks[0]()
			time.Sleep(roundDuration)
			queue.completeDrains()
			testrequire.NoError(t, log.Close())
			loaded, err := eventlog.LoadLedger(directory)
			testrequire.NoError(t, err)
			if len(loaded.Switches) != expectedCount {
				t.Fatalf("rounds of %v: switches with stalls = %v, expected %d", roundDuration, loaded.Switches, expectedCount)
			}
			for _, stalled := range loaded.Switches {
				if stalls := stalled.Stalls; len(stalls) != 1 || stalls[0].End.Sub(stalls[0].Start) != 2*roundDuration {
					t.Errorf("stalls = %v, expected one of %v", stalls, 2*roundDuration)
				}
			}
		})
	}
}
