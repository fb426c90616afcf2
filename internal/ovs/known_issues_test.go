package ovs_test

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/mark"
)

// startWithKilledAgent returns a switch that has the flows of an agent which cannot restore them.
func startWithKilledAgent(t *testing.T) *fixture {
	f := startFixture(t, "--arm-ahead=false")
	waitUntil(t, "the agent serves collectors", func() bool { return strings.Contains(f.ReadAgentLog(), "serving collectors") })
	f.Agent.Kill()
	return f
}

func (f *fixture) receiveOutput(t *testing.T) conformance.Output {
	t.Helper()
	select {
	case output := <-f.Outputs():
		return output
	case <-time.After(30 * time.Second):
		t.Fatal("no packet left the switch within 30 s")
		return conformance.Output{}
	}
}

func TestSwitchKeepsEachMarkAfterTheAgentsFlowsAreDeleted(t *testing.T) {
	t.Parallel()
	f := startWithKilledAgent(t)
	f.runFlowCommand(t, "del-flows", "cookie=0x686f707472616365/-1")
	var sentTags, forwardedTags []mark.Tag
	// The switch may evict the cached flow of one packet before the next, so the pair is repeated.
	pair := findSimilarMarks()
	for _, sent := range slices.Repeat(pair[:], 5) {
		requireSuccess(t, f.SendFromTunnel(sent.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		forwarded, err := mark.Parse(f.receiveOutput(t).Mark)
		requireSuccess(t, err)
		sentTags, forwardedTags = append(sentTags, sent.Tag), append(forwardedTags, forwarded.Tag)
	}
	expectedfailure.Run(t, "without the agent's flows, Open vSwitch gives a packet the mark of an earlier one", func(t testing.TB) {
		if !slices.Equal(forwardedTags, sentTags) {
			t.Errorf("the forwarded tags are %v, expected %v", forwardedTags, sentTags)
		}
	})
}

// The thread that forwards all packets translates each that misses its flow cache, and the packets behind it wait.
func TestMarkedPacketsUseTheFlowCache(t *testing.T) {
	t.Parallel()
	const packetCount = 50
	f := startWithKilledAgent(t)
	countMisses := func() int {
		output, err := f.Run("", "ovs-appctl", "dpctl/show")
		requireSuccess(t, err)
		count, err := strconv.Atoi(regexp.MustCompile(`missed:(\d+)`).FindStringSubmatch(output)[1])
		requireSuccess(t, err)
		return count
	}
	initialCount := countMisses()
	for packetID := range packetCount {
		f.sendMarked(t, packetID, conformance.ToTunnel.BuildFrame(0))
		f.receiveOutput(t)
	}
	missCount := countMisses() - initialCount
	expectedfailure.Run(t, "each marked packet delays the packets behind it in Open vSwitch", func(t testing.TB) {
		if missCount >= packetCount {
			t.Errorf("%d marked packets caused %d cache misses, expected fewer", packetCount, missCount)
		}
	})
}
