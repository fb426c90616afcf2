package tracer_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

// countSubscribes runs a healthy trace, and returns the subscriptions that each switch was sent.
func countSubscribes(n *network) map[string]int {
	counts := map[string]int{}
	n.plan.HintSwitchIds = nil
	n.observeActions = func(actions tracer.Actions) {
		for _, request := range actions.Requests {
			counts[request.SwitchID] += len(request.Message.GetSubscribes())
		}
	}
	n.run()
	return counts
}

func TestClaimsCostTheMiddleHopsNoRequest(t *testing.T) {
	expectedCounts, counts := countSubscribes(newNetwork(t, true)), countSubscribes(newCompactNetwork(t, true))
	for _, switchID := range []string{"s1", "s2", "s3", "s4"} {
		if counts[switchID] != expectedCounts[switchID] {
			t.Errorf("%s got %d subscriptions, expected %d", switchID, counts[switchID], expectedCounts[switchID])
		}
	}
}
