package ovs_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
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

func TestMarkDropsNoPacketIfTheMTUFallsWithoutAnAgent(t *testing.T) {
	t.Parallel()
	const linkMTU, largestSize = 1400, 1400 - 50
	f := startWithKilledAgent(t)
	f.AllowLoss() // The test asserts the fate of each packet.
	// The rig has one link for both directions, so a rule stands for the MTU of the way out.
	_, err := f.Peers.Run(nil, "nft", fmt.Sprintf("table ip link { chain mtu { type filter hook input priority 0; ip length > %d drop; }; }", linkMTU))
	requireSuccess(t, err)
	isForwarded := func(encodedMark []byte) bool {
		largest := packet.Build(nil, &packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: largestSize})
		requireSuccess(t, f.SendFromTunnel(encodedMark, largest), f.SendFromTunnel(nil, conformance.ToTunnel.BuildFrame(1)))
		if len(f.receiveOutput(t).Frame) < largestSize {
			return false
		}
		f.receiveOutput(t)
		return true
	}
	if !isForwarded(nil) {
		t.Fatal("the largest packet was dropped without a mark")
	}
	isMarkedForwarded := isForwarded(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil))
	expectedfailure.Run(t, "Open vSwitch drops a marked packet that exceeds the next link's MTU", func(t testing.TB) {
		if !isMarkedForwarded {
			t.Error("the marked packet was dropped, expected it to be forwarded as without its mark")
		}
	})
}
