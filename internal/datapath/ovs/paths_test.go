package ovs_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
)

// largestSize is that of the largest IP packet that fits linkMTU without a mark.
const linkMTU, largestSize = 1400, 1400 - 50

// lowerLinkMTU limits the way out. The rig has one link for both directions, so a rule stands for the MTU.
func (f *fixture) lowerLinkMTU(t *testing.T) {
	_, err := f.Peers.Run(nil, "nft", fmt.Sprintf("table ip link { chain mtu { type filter hook input priority 0; ip length > %d drop; }; }", linkMTU))
	requireSuccess(t, err)
}

func buildSizedFrame(tuple flow.Tuple, size int) []byte {
	return packet.Build(nil, &packet.Template{Flow: tuple, Size: size})
}

func TestMarkDoesNotTakeAPacketAboveTheNextLinksMTU(t *testing.T) {
	output := formatTunnelOutput(nextAddress.String())
	ipv6Tuple := flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2}
	for name, test := range map[string]struct {
		flow  string
		tuple flow.Tuple
	}{
		"tun_dst":   {testMatch + ",actions=" + output, testRoute.GetFlow()},
		"remote_ip": {testMatch + ",actions=load:4->reg15,resubmit(,241),output:4", testRoute.GetFlow()},
		"group":     {testMatch + ",actions=group:1", testRoute.GetFlow()},
		"clone":     {testMatch + ",actions=clone(" + output + ")", testRoute.GetFlow()},
		"IPv6":      {"table=0,ipv6,actions=resubmit(,240)," + output, ipv6Tuple},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			f.runFlowCommand(t, "add-group", "group_id=1,type=select,bucket=actions=resubmit(,2)")
			requireSuccess(t, f.AddFlows(test.flow, "table=2,actions="+output),
				f.Configure("add-port br-int fixed -- set interface fixed type=geneve options:remote_ip=192.0.2.3 options:key=flow ofport_request=4"))
			f.lowerLinkMTU(t)
			f.startAgent(t)
			tag := mark.Tag(0)
			send := func(size int) []byte {
				frame := buildSizedFrame(test.tuple, size)
				requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: tag, HopIndex: 1}.Append(nil), frame))
				return frame
			}
			expectForwarded := func(size int) {
				frame := send(size)
				if forwarded := f.receiveOutput(t); !slices.Equal(forwarded.Frame, frame) || (forwarded.Mark != nil) != (size <= largestSize-20) {
					t.Errorf("a packet of %d bytes left as %.64x with the mark %x, expected %.64x and a mark only if it fits", size, forwarded.Frame, forwarded.Mark, frame)
				}
			}
			for size, suffix := range map[int]string{100: "", largestSize - 20: "", largestSize - 19: " without the mark", largestSize: " without the mark", largestSize + 1: ""} {
				tag++
				observed := conformance.Observe(t, f, tag, func() {
					// The link drops a larger packet anyway, which its mark must show.
					if size > largestSize {
						send(size)
					} else {
						expectForwarded(size)
					}
				})
				if actual, expected := formatObservation(observed), "arrive geneve previous; leave geneve next"+suffix; actual != expected {
					t.Errorf("for %d bytes the agent reported %q, expected %q", size, actual, expected)
				}
			}
			f.Agent.Kill()
			expectForwarded(largestSize)
		})
	}
}

func TestSizeCheckKeepsEveryCopyAndEveryRewrite(t *testing.T) {
	t.Parallel()
	const copyCount = 12
	f := startSwitch(t)
	requireSuccess(t, f.AddFlows(testMatch+",actions=set_field:9->udp_src"+strings.Repeat(",dec_ttl,"+formatTunnelOutput(nextAddress.String()), copyCount)))
	f.lowerLinkMTU(t)
	f.startAgent(t)
	f.observeFrames(t)
	listCopies := func(encodedMark []byte, size int) (copies []string) {
		requireSuccess(t, f.SendFromTunnel(encodedMark, buildSizedFrame(testRoute.GetFlow(), size)))
		for range copyCount {
			copies = append(copies, string(f.receiveOutput(t).Frame))
		}
		return slices.Sorted(slices.Values(copies))
	}
	for _, size := range []int{100, largestSize} {
		if expected, actual := listCopies(nil, size), listCopies(mark.Mark{Tag: mark.Tag(size), HopIndex: 1}.Append(nil), size); !slices.Equal(actual, expected) {
			t.Errorf("the copies of a marked packet of %d bytes are %.42x, expected %.42x", size, actual, expected)
		}
	}
}

func TestMarkedPacketIsUnprovenIfTheMTUHasFallen(t *testing.T) {
	t.Parallel()
	f, largest := startFixture(t), buildSizedFrame(conformance.ToTunnel.GetFlow(), largestSize)
	f.AllowLoss() // The link drops the first marked packet.
	observed := conformance.Observe(t, f, 1, func() {
		f.lowerLinkMTU(t)
		f.sendMarked(t, 1, largest)
	})
	if actual, expected := formatObservation(observed), "arrive geneve previous; gap"; actual != expected {
		t.Errorf("the agent reported %q, expected %q", actual, expected)
	}
	conformance.Observe(t, f, 2, func() {})
	f.sendMarked(t, 2, largest)
	if forwarded := f.receiveOutput(t); forwarded.Mark != nil {
		t.Errorf("the next packet left with the mark %x, expected none", forwarded.Mark)
	}
}

func TestLargePacketKeepsItsMarkAfterARestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--rule-timeout=1h")
	f.observeFrames(t)
	f.KillSwitch()
	requireSuccess(t, f.Namespace.RunIP("route add unreachable "+nextAddress.String()), f.StartSwitch())
	waitUntil(t, "the agent serves again", func() bool { return strings.Count(f.ReadAgentLog(), "serving collectors") > 1 })
	observed := f.observeFrames(t, buildSizedFrame(conformance.ToTunnel.GetFlow(), largestSize))
	if actual, expected := formatObservation(observed), "arrive geneve previous; leave geneve next"; actual != expected {
		t.Errorf("the agent reported %q, expected %q", actual, expected)
	}
}

func TestPeerThatStartsLaterIsMeasuredBeforeItsFirstPacket(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.Peers.SetParameter("ipv4/icmp_echo_ignore_all", "1"))
	f.startAgent(t)
	f.observeFrames(t)
	requireSuccess(t, f.Peers.SetParameter("ipv4/icmp_echo_ignore_all", "0"))
	waitUntil(t, "the peer has a flow for its MTU", func() bool {
		return strings.Contains(f.runFlowCommand(t, "dump-flows", "table=247"), "tun_dst="+nextAddress.String())
	})
}

func TestMeasuredMTUExpiresWithoutAnAgent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--rule-timeout=3s")
	f.AllowLoss() // The link drops marked packets until the measurement expires.
	// isForwarded may report the packet of an earlier call.
	isForwarded := func(isMarked bool) bool {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), buildSizedFrame(conformance.ToTunnel.GetFlow(), largestSize)),
			f.SendFromTunnel(nil, conformance.ToTunnel.BuildFrame(1)))
		first := f.receiveOutput(t)
		return len(first.Frame) >= largestSize && (first.Mark != nil) == isMarked
	}
	waitUntil(t, "the agent serves collectors", func() bool { return strings.Contains(f.ReadAgentLog(), "serving collectors") })
	waitUntil(t, "the largest packet leaves with its mark", func() bool { return isForwarded(true) })
	f.Agent.Kill()
	f.lowerLinkMTU(t)
	waitUntil(t, "the largest packet leaves without its mark", func() bool { return isForwarded(false) })
}

func TestMarkDropsNoPacketInAPipelineThatUsesAllRecirculations(t *testing.T) {
	t.Parallel()
	const maxDepth = 12
	f, flows := startSwitch(t), []string{"table=2,reg1=0,actions=" + formatTunnelOutput(nextAddress.String())}
	for depth := range maxDepth {
		flows = append(flows, fmt.Sprintf("%s,tp_src=%d,actions=load:%d->reg1,resubmit(,2)", testMatch, depth+1, depth),
			fmt.Sprintf("table=2,ip,reg1=%d,actions=load:%d->reg1,ct(table=2)", depth+1, depth))
	}
	requireSuccess(t, f.AddFlows(flows...))
	f.lowerLinkMTU(t)
	f.startAgent(t)
	waitUntil(t, "the agent serves collectors", func() bool { return strings.Contains(f.ReadAgentLog(), "serving collectors") })
	isForwarded := func(depth int, encodedMark []byte) bool {
		const size = 500
		tuple := testRoute.GetFlow()
		tuple.SourcePort = uint16(depth + 1)
		requireSuccess(t, f.SendFromTunnel(encodedMark, buildSizedFrame(tuple, size)), f.SendFromTunnel(nil, conformance.ToTunnel.BuildFrame(1)))
		// The switch may reorder the packets of one batch, so the second is followed by another.
		outputs := []conformance.Output{f.receiveOutput(t)}
		requireSuccess(t, f.SendFromTunnel(nil, buildSizedFrame(conformance.ToTunnel.GetFlow(), 2*size)))
		for len(outputs[len(outputs)-1].Frame) < 2*size {
			outputs = append(outputs, f.receiveOutput(t))
		}
		return len(outputs) == 3
	}
	depth, encodedMark := 0, mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)
	for depth+1 < maxDepth && isForwarded(depth+1, nil) {
		depth++
	}
	if depth == 0 || depth+1 == maxDepth || !isForwarded(depth-1, encodedMark) {
		t.Fatalf("unmarked packets pass %d recirculations, expected a limit below %d, and that marked ones pass one less", depth, maxDepth-1)
	}
	if !isForwarded(depth, encodedMark) {
		t.Errorf("after %d recirculations the marked packet was dropped, expected it to be forwarded as without its mark", depth)
	}
}

func TestStoppedAgentLeavesNoMeasuredMTU(t *testing.T) {
	t.Parallel()
	f, largest := startFixture(t), buildSizedFrame(conformance.ToTunnel.GetFlow(), largestSize)
	if f.observeFrames(t, largest); f.receiveOutput(t).Mark == nil {
		t.Fatal("the largest packet left without its mark while the agent ran")
	}
	requireSuccess(t, f.Agent.SendSignal(syscall.SIGTERM), f.Agent.Wait())
	f.lowerLinkMTU(t)
	f.sendMarked(t, 2, largest)
	if forwarded := f.receiveOutput(t); forwarded.Mark != nil {
		t.Errorf("the largest packet left with the mark %x, expected none", forwarded.Mark)
	}
}
