package ovs_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
)

func TestAnotherFlowsSendConfirmsNoDelivery(t *testing.T) {
	t.Parallel()
	if err := netns.CheckRequirements("nft"); err != nil {
		t.Skipf("cannot add an egress filter: %v", err)
	}
	f := startSwitch(t)
	f.AllowLoss() // The filter's drop takes the rest of its batch with it.
	_, err := f.Namespace.Run(strings.NewReader(fmt.Sprintf(
		"table netdev t { chain c { type filter hook egress device vm2 priority 0; udp dport %d drop; }; }\n", testRoute)), "nft", "--file", "-")
	requireSuccess(t, err, f.AddFlows(testMatch+",actions=load:2->reg15,resubmit(,241),output:2"))
	f.startAgent(t)
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.Agent.Pause())
		f.sendMarked(t, 1, testRoute.BuildFrame(1))
		// The switch gives up a batch of packets at the first that the port refuses.
		waitUntil(t, "the guest receives the other flow", func() bool {
			requireSuccess(t, f.SendFromTunnel(nil, conformance.ToPort.BuildFrame(2)))
			return len(f.Outputs()) > 0
		})
		requireSuccess(t, f.Agent.SendSignal(syscall.SIGCONT))
	})
	if actual, expected := formatObservation(observed), "arrive geneve previous; gap"; actual != expected {
		t.Errorf("the agent reported %q, expected %q", actual, expected)
	}
}

func TestEqualFramesConfirmNoDeliveryBehindAFilter(t *testing.T) {
	if err := netns.CheckRequirements("nft"); err != nil {
		t.Skipf("cannot add an egress filter: %v", err)
	}
	for device, expected := range map[string]string{"vm2": "gap", "lo": "leave"} {
		t.Run("a filter on "+device, func(t *testing.T) {
			t.Parallel()
			f, frame := startFixture(t), conformance.ToPort.BuildFrame(1)
			f.AllowLoss() // The filter drops packets.
			applyRules := func(rules string) {
				_, err := f.Namespace.Run(strings.NewReader(rules), "nft", "--file", "-")
				requireSuccess(t, err)
			}
			observed := conformance.Observe(t, f, 1, func() {
				requireSuccess(t, f.Agent.Pause())
				// The filter drops the first packet, which is the marked one.
				applyRules(fmt.Sprintf("table netdev t { chain c { type filter hook egress device %s priority 0; udp dport %d numgen inc mod 1000000 0 drop; }; }\n", device, conformance.ToPort))
				f.sendMarked(t, 1, frame)
				waitUntil(t, "the guest receives two equal frames", func() bool {
					requireSuccess(t, f.SendFromTunnel(nil, frame))
					return len(f.Outputs()) >= 2
				})
				requireSuccess(t, f.Agent.SendSignal(syscall.SIGCONT))
			})
			if actual := formatObservation(observed); !strings.HasPrefix(actual, "arrive geneve previous; "+expected) {
				t.Errorf("the agent reported %q, expected an arrival and a %s", actual, expected)
			}
		})
	}
}

func TestDeliveryToAnInternalPortIsConfirmed(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.Configure("add-port br-int local1 -- set interface local1 type=internal ofport_request=5"), f.Namespace.RunIP("link set local1 up"),
		f.AddFlows(testMatch+",actions=load:5->reg15,resubmit(,241),output:5"))
	f.startAgent(t)
	if actual, expected := formatObservation(f.observeFrames(t, testRoute.BuildFrame(1))), "arrive geneve previous; leave vm_port local1"; actual != expected {
		t.Errorf("the agent reported %q, expected %q", actual, expected)
	}
}

func TestPauseOfTheAgentIsNoDelayOfTheSwitch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var resumeDelay time.Duration
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.Agent.Pause())
		startTime := time.Now()
		f.sendMarked(t, 1, conformance.ToPort.BuildFrame(1))
		waitUntil(t, "the guest receives the packet", func() bool { return len(f.Outputs()) > 0 })
		resumeDelay = time.Since(startTime) + time.Second
		time.Sleep(2 * time.Second)
		requireSuccess(t, f.Agent.SendSignal(syscall.SIGCONT))
	})
	if len(observed.Times) != 2 || observed.Times[1]-observed.Times[0] > resumeDelay {
		t.Errorf("the records %q have the times %v, expected an arrival and a leave within %s", formatObservation(observed), observed.Times, resumeDelay)
	}
}
