package tracer_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

func TestFirstRequestToASwitchWithALongOutageIsNotRepeatedAtOnce(t *testing.T) {
	n := newNetwork(t, true)
	n.omitsFailures, n.switches[0].isUnreachable, n.switches[0].outageStart = true, true, -20*time.Second
	var requestTimes []time.Duration
	n.observeActions = func(actions tracer.Actions) {
		for _, request := range actions.Requests {
			if request.SwitchID == "s0" {
				requestTimes = append(requestTimes, n.now)
			}
		}
	}
	if n.run(); len(requestTimes) < 2 || requestTimes[1] < requestTimes[0]+2*time.Second {
		t.Errorf("requestTimes = %v, expected 2s or more between the first two", requestTimes)
	}
}
