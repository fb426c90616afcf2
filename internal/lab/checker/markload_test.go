package checker

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

func TestBusiestSwitchSumsTracesAndPartsOverAnySecond(t *testing.T) {
	buildHop := func(switchID string, detail ledger.Detail, milliseconds ...int) *ledger.Hop {
		hop := &ledger.Hop{SwitchID: switchID}
		for _, millisecond := range milliseconds {
			hop.AddEvent(ledger.Time(time.Duration(millisecond)*time.Millisecond), 0, detail)
		}
		return hop
	}
	var result Result
	result.addMarkLoad([]*ledger.Hop{
		buildHop("host", ledger.Detail{Action: ledger.Marked}, 1000, 1100, 1200, 2300, 2400, 2500),
		buildHop("router", ledger.Detail{Action: ledger.Arrived}, 2400, 2450, 2500),
		buildHop("router", ledger.Detail{Action: ledger.Sent}, 2000, 2100),
		buildHop("router", ledger.Detail{Action: ledger.Arrived, MarkMissing: true}, 2000, 2100),
	})
	result.addMarkLoad([]*ledger.Hop{buildHop("router", ledger.Detail{Action: ledger.Arrived}, 1500, 1900)})
	if switchID, marksPerSecond := result.FindBusiestSwitch(); switchID != "router" || marksPerSecond != 4 {
		t.Errorf("FindBusiestSwitch = %s, %d, expected router, 4", switchID, marksPerSecond)
	}
}
