package ovs_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// testRoute has no flow among operatorFlows.
const testRoute conformance.Route = 8000

var testMatch = fmt.Sprintf("table=1,udp,tp_dst=%d", testRoute)

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f *fixture) runFlowCommand(t testing.TB, subcommand string, arguments ...string) string {
	t.Helper()
	output, err := f.Run("", append([]string{"ovs-ofctl", "--protocols=OpenFlow13", "--no-stats", subcommand, "br-int"}, arguments...)...)
	requireSuccess(t, err)
	return output
}

func (f *fixture) sendMarked(t testing.TB, packetID int, frame []byte) {
	requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, PacketID: mark.PacketID(packetID), HopIndex: 1}.Append(nil), frame))
}

func (f *fixture) observeFrames(t *testing.T, frames ...[]byte) conformance.Observation {
	return conformance.Observe(t, f, 1, func() {
		for _, frame := range frames {
			f.sendMarked(t, 1, frame)
		}
	})
}

func formatObservation(observed conformance.Observation) string {
	var parts []string
	for _, event := range observed.Events {
		part := fmt.Sprint(event.GetKind(), " ", event.GetLink(), " ", event.GetPeer())
		if drop := event.GetDrop(); drop != nil {
			part = strings.TrimSpace(fmt.Sprint(drop.GetReason(), " ", drop.GetRuleGroup(), " ", drop.GetRuleId(), " ", drop.GetRuleText()))
		}
		if event.GetMarkMissing() {
			part += " without the mark"
		}
		parts = append(parts, part)
	}
	if observed.HasGap {
		parts = append(parts, "gap")
	}
	return strings.Join(parts, "; ")
}

func countEvents(observed conformance.Observation, kind pb.EventKind) int {
	return len(slices.DeleteFunc(slices.Clone(observed.Events), func(event *pb.Event) bool { return event.GetKind() != kind }))
}

func TestLostPacketInMessagesBecomeGaps(t *testing.T) {
	features := conformance.Features{LossyLogs: true}
	checks := conformance.ListChecks(features)
	check := checks[slices.IndexFunc(checks, func(check conformance.Check) bool { return check.Name == "LostLogs" })]
	for name, prepare := range map[string]func(*fixture){
		"arrivals": func(f *fixture) { f.loseInProxy(arrivalMessage) },
		"outcomes": func(f *fixture) { f.loseInProxy(outcomeMessage) },
		"hook removed": func(f *fixture) {
			f.loseLogs = func(isLosing bool) error {
				if isLosing {
					return f.AddFlows("table=0,ip,actions=load:0x1234->reg0,resubmit(,1)")
				}
				return f.AddFlows(operatorFlows...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			prepare(f)
			check.Run(t, f)
		})
	}
}

// The switch itself discards the messages here. Each denial must have its record or a gap, and never look silent.
func TestMeteredPacketInMessagesBecomeGaps(t *testing.T) {
	t.Parallel()
	const packetCount = 40
	f := startFixture(t, "--rule-timeout=1h")
	observed := conformance.Observe(t, f, 1, func() {
		f.runFlowCommand(t, "add-meter", "meter=1,pktps,burst,band=type=drop,rate=1,burst_size=5")
		requireSuccess(t, f.AddFlows("cookie=0x686f707472616365,table=245,tun_metadata63,"+
			"actions=move:tun_metadata63[0..127]->tun_metadata63[0..127],controller(id=26740,meter_id=1)"))
		for packetID := range packetCount {
			f.sendMarked(t, packetID, conformance.Denied.BuildFrame(packetID))
		}
	})
	if denialCount := countEvents(observed, pb.EventKind_error); denialCount == packetCount || !observed.HasGap {
		t.Errorf("%d of %d denials were logged and HasGap is %t, expected fewer and a gap", denialCount, packetCount, observed.HasGap)
	}
}

func TestOverflowDuringPauseBecomesGap(t *testing.T) {
	const packetCount = 3000
	for name, setPaused := range map[string]func(*fixture, bool) error{
		"switch": (*fixture).SetPaused,
		"agent": func(f *fixture, isPaused bool) error {
			return f.Agent.SendSignal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isPaused])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			observed := conformance.Observe(t, f, 1, func() {
				requireSuccess(t, setPaused(f, true))
				for packetID := range packetCount {
					f.sendMarked(t, packetID, conformance.Denied.BuildFrame(packetID))
				}
				requireSuccess(t, setPaused(f, false))
			})
			if denialCount := countEvents(observed, pb.EventKind_error); denialCount < packetCount && !observed.HasGap {
				t.Errorf("%d of %d denials were logged, and there is no gap", denialCount, packetCount)
			}
		})
	}
}

func TestPipelineOutcomes(t *testing.T) {
	const arrival = "arrive geneve previous; "
	large := packet.Build(nil, &packet.Template{Flow: testRoute.GetFlow(), Size: 1300})
	for _, test := range []struct {
		name, flow, configuration, link string
		frames                          [][]byte
		expected                        string
	}{
		{
			name: "rule text", flow: "cookie=0x99,priority=7," + testMatch + ",actions=load:0x99->reg15,resubmit(,242)",
			expected: arrival + "acl_deny br-int 0x99 table=1, priority=7,udp,tp_dst=8000",
		},
		{name: "no allow rule", flow: testMatch + ",actions=load:0->reg15,resubmit(,242)", expected: arrival + "acl_deny br-int"},
		{name: "drop reason", flow: testMatch + ",actions=load:7->reg15,resubmit(,243)", expected: arrival + "no_route"},
		{name: "undefined drop reason", flow: testMatch + ",actions=load:999->reg15,resubmit(,243)", expected: arrival + "unknown"},
		{name: "output without the hook", flow: testMatch + ",actions=output:2", expected: arrival + "gap"},
		{name: "unknown port", flow: testMatch + ",actions=load:9->reg15,resubmit(,241),output:9", expected: arrival + "gap"},
		{
			name: "output to the ingress port", flow: testMatch + ",actions=set_field:192.0.2.3->tun_dst,load:1->reg15,resubmit(,241),output:1",
			expected: arrival + "gap",
		},
		{
			name: "VXLAN", flow: testMatch + ",actions=load:4->reg15,resubmit(,241),output:4",
			configuration: "add-port br-int vxlan -- set interface vxlan type=vxlan options:remote_ip=192.0.2.3 ofport_request=4",
			expected:      arrival + "leave vxlan next without the mark",
		},
		{
			name: "external port", flow: testMatch + ",actions=load:2->reg15,resubmit(,241),output:2",
			configuration: "set interface vm2 external_ids:hoptrace-port=external", expected: arrival + "leave external_port external",
		},
		{
			name: "above the port's MTU", flow: testMatch + ",actions=load:2->reg15,resubmit(,241),output:2",
			link: "link set vm2 mtu 1000", frames: [][]byte{large}, expected: arrival + "gap",
		},
		{
			name: "duplicate", flow: testMatch + ",actions=" + formatTunnelOutput(nextAddress.String()), frames: [][]byte{large, large},
			expected: arrival + "leave geneve next; " + arrival + "leave geneve next",
		},
		{name: "fragment in reassembly", flow: testMatch + ",actions=drop", frames: [][]byte{buildFirstFragment(t, large)}, expected: arrival + "gap"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			requireSuccess(t, f.AddFlows(test.flow), f.Configure(test.configuration+" -- show"), f.Namespace.RunIP(test.link))
			f.startAgent(t)
			if test.frames == nil {
				test.frames = [][]byte{testRoute.BuildFrame(1)}
			}
			actual := formatObservation(f.observeFrames(t, test.frames...))
			if !slices.Equal(slices.Sorted(strings.SplitSeq(actual, "; ")), slices.Sorted(strings.SplitSeq(test.expected, "; "))) {
				t.Errorf("the agent reported %q, expected %q", actual, test.expected)
			}
		})
	}
}

// buildFirstFragment sets the flag "more fragments" in frame, and adjusts the header checksum (RFC 1624).
func buildFirstFragment(t *testing.T, frame []byte) []byte {
	const flagsOffset, checksumOffset, moreFragments = packet.EthernetHeaderSize + 6, packet.EthernetHeaderSize + 10, 0x20
	fragment := slices.Clone(frame)
	if fragment[checksumOffset] < moreFragments {
		t.Fatalf("the checksum starts with %#x, which would need a borrow", fragment[checksumOffset])
	}
	fragment[flagsOffset] |= moreFragments
	fragment[checksumOffset] -= moreFragments
	return fragment
}

func TestIPv6TenantIsLogged(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requireSuccess(t, f.AddFlows("table=0,ipv6,actions=resubmit(,240),"+formatTunnelOutput(nextAddress.String())))
	tuple := flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2}
	const expected = "arrive geneve previous; leave geneve next"
	if actual := formatObservation(f.observeFrames(t, packet.Build(nil, &packet.Template{Flow: tuple}))); actual != expected {
		t.Errorf("the agent reported %q, expected %q", actual, expected)
	}
}

func TestRulesAreRenewedAndExpireWithoutTheAgent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--rule-timeout=3s", "--arm-ahead=false")
	observed := conformance.Observe(t, f, 1, func() {
		time.Sleep(5 * time.Second)
		f.sendMarked(t, 1, conformance.ToTunnel.BuildFrame(1))
	})
	if actual, expected := formatObservation(observed), "arrive geneve previous; leave geneve next"; actual != expected {
		t.Errorf("after the rule timeout the agent reported %q, expected %q", actual, expected)
	}
	<-f.Outputs()
	f.Agent.Kill()
	waitUntil(t, "the rules have expired", func() bool { return f.runFlowCommand(t, "dump-flows", "table=244") == "" })
	f.sendMarked(t, 2, conformance.ToTunnel.BuildFrame(2))
	if carried, err := mark.Parse((<-f.Outputs()).Mark); err != nil || carried.HopIndex != 2 {
		t.Errorf("without the agent the forwarded mark is %+v (error %v), expected hop index 2", carried, err)
	}
}

func TestOperatorPipelineIsUnchanged(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	// The packet is forwarded only if every register survives the hooks.
	var loads, matches []string
	for index := range 16 {
		loads, matches = append(loads, fmt.Sprintf("load:%d->reg%d", index+1, index)), append(matches, fmt.Sprintf("reg%d=%d", index, index+1))
	}
	requireSuccess(t, f.AddFlows(
		fmt.Sprintf("table=0,priority=40000,udp,tp_dst=%d,actions=%s,resubmit(,240),resubmit(,2)", testRoute, strings.Join(loads, ",")),
		fmt.Sprintf("table=2,%s,actions=%s", strings.Join(matches, ","), formatTunnelOutput(nextAddress.String()))))
	f.runFlowCommand(t, "set-frags", "nx-match")
	describeBridge := func() string {
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(f.runFlowCommand(t, "dump-flows"))), func(line string) bool {
			return strings.Contains(line, "cookie=0x686f707472616365")
		})
		return strings.Join(slices.Sorted(slices.Values(lines)), "") + f.runFlowCommand(t, "get-frags")
	}
	before, frame := describeBridge(), testRoute.BuildFrame(1)
	f.startAgent(t)
	if actual, expected := formatObservation(f.observeFrames(t, frame)), "arrive geneve previous; leave geneve next"; actual != expected {
		t.Fatalf("the agent reported %q, expected %q", actual, expected)
	}
	if forwarded := (<-f.Outputs()).Frame; !slices.Equal(forwarded, frame) {
		t.Errorf("the forwarded frame is %x, expected %x", forwarded, frame)
	}
	if during := describeBridge(); during != before {
		t.Errorf("with the agent the bridge is\n%s\nexpected\n%s", during, before)
	}
	requireSuccess(t, f.Agent.SendSignal(syscall.SIGTERM), f.Agent.Wait())
	if rules := f.runFlowCommand(t, "dump-flows", "table=244"); rules != "" {
		t.Errorf("the agent left the rules %q at exit", rules)
	}
}

func TestUnsupportedBridgeIsRefused(t *testing.T) {
	for expectedText, prepare := range map[string]func(*fixture) (flags []string, err error){
		"table 243 has flows of another owner": func(f *fixture) ([]string, error) { return nil, f.AddFlows("table=243,actions=drop") },
		"is not a kernel device of this Open":  func(*fixture) ([]string, error) { return []string{"--underlay-interface=lo"}, nil },
		"has dst_port=7000, expected 6081": func(f *fixture) ([]string, error) {
			return nil, f.Configure("set interface geneve options:dst_port=7000")
		},
		"tun_metadata63 is mapped to another option": func(f *fixture) ([]string, error) {
			_, err := f.Run("", "ovs-ofctl", "add-tlv-map", "br-int", "{class=0xffff,type=0,len=4}->tun_metadata63")
			return nil, err
		},
		"uses VXLAN-GPE": func(f *fixture) ([]string, error) {
			return nil, f.Configure("add-port br-int gpe -- set interface gpe type=vxlan options:remote_ip=flow options:exts=gpe")
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			flags, err := prepare(f)
			requireSuccess(t, err)
			f.startAgent(t, flags...)
			waitUntil(t, "the agent has logged the cause", func() bool { return strings.Contains(f.ReadAgentLog(), expectedText) })
			if connection, err := f.Dial(); err == nil {
				t.Errorf("the agent accepted the connection from %s", connection.LocalAddr())
			}
		})
	}
}

// A packet in flight while its rule is installed must be logged completely or not at all.
func TestArmingUnderTrafficMakesNoGap(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	f.replyDelay = 2 * time.Millisecond
	f.startAgent(t, "--arm-ahead=false")
	for tag := mark.Tag(1); tag <= 10; tag++ {
		var isArmed atomic.Bool
		var sender sync.WaitGroup
		sender.Go(func() {
			for packetID := mark.PacketID(0); !isArmed.Load() && packetID < mark.MaxPacketID; packetID++ {
				if f.SendFromTunnel(mark.Mark{Tag: tag, PacketID: packetID, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)) == nil {
					<-f.Outputs()
				}
			}
		})
		observed := conformance.Observe(t, f, tag, func() {
			isArmed.Store(true)
			sender.Wait()
		})
		if arriveCount, leaveCount := countEvents(observed, pb.EventKind_arrive), countEvents(observed, pb.EventKind_leave); observed.HasGap || arriveCount != leaveCount {
			t.Fatalf("tag %d has %d arrive records and %d leave records, and HasGap is %t", tag, arriveCount, leaveCount, observed.HasGap)
		}
	}
}

// The flows must agree with mark.Parse in every byte order: a valid probe ends, and any other packet goes on.
func TestOnlyProbesWithValidChecksumEnd(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	conformance.Observe(t, f, 1, func() {
		for number := range 512 {
			probe := mark.Mark{
				Tag: mark.Tag(random.Uint64()), PacketID: mark.PacketID(random.Uint32()), HopIndex: uint8(random.Uint32()), Probe: true, Flush: random.IntN(2) == 0,
			}.Append(nil)
			if number&1 != 0 {
				slices.Reverse(probe[mark.PacketIDOffset:][:mark.PacketIDSize])
			}
			if number&2 != 0 {
				slices.Reverse(probe[mark.TagOffset:][:mark.TagSize])
			}
			corrupt, frame := slices.Clone(probe), conformance.ToTunnel.BuildFrame(2*number)
			corrupt[number/4/8] ^= 1 << (number / 4 % 8)
			requireSuccess(t, f.SendFromTunnel(probe, conformance.ToTunnel.BuildFrame(2*number+1)), f.SendFromTunnel(corrupt, frame))
			select {
			case output := <-f.Outputs():
				if !slices.Equal(output.Frame, frame) {
					t.Fatalf("the probe with the mark %x was forwarded", probe)
				}
			case <-time.After(30 * time.Second):
				t.Fatalf("the packet with the corrupt mark %x was dropped", corrupt)
			}
		}
	})
}

func TestProbeEndsDespiteActionSet(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requireSuccess(t, f.AddFlows(
		fmt.Sprintf("table=0,priority=40000,udp,tp_dst=%d,actions=write_actions(output:2),goto_table:2", conformance.ToPort), "table=2,actions=resubmit(,240)"))
	frame := conformance.ToPort.BuildFrame(2)
	conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil), conformance.ToPort.BuildFrame(1)), f.SendFromTunnel(nil, frame))
	})
	// The guest's socket shows only the payload.
	const payloadOffset = packet.EthernetHeaderSize + 28
	if delivered := (<-f.Outputs()).Frame; !slices.Equal(delivered[payloadOffset:], frame[payloadOffset:]) {
		t.Errorf("the guest received the probe %x", delivered)
	}
	// Open vSwitch 3.1 skips the action set after an exit, although its manual says that it executes it.
	matchedFlow := regexp.MustCompile(`n_packets=[1-9].* actions=clear_actions`)
	waitUntil(t, "the probe has matched a flow that clears the action set", func() bool {
		return matchedFlow.MatchString(f.runFlowCommand(t, "dump-flows", "--stats"))
	})
}

func TestProbeNeverReachesAGuestAfterARestart(t *testing.T) {
	t.Parallel()
	f, later := startWithKilledAgent(t), conformance.ToPort.BuildFrame(2)
	isProbeDelivered := func() bool {
		requireSuccess(t, f.SendProbeFromTunnel(mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil), conformance.ToPort.BuildFrame(1)), f.SendFromTunnel(nil, later))
		const payloadOffset = packet.EthernetHeaderSize + 28
		return !slices.Equal(f.receiveOutput(t).Frame[payloadOffset:], later[payloadOffset:])
	}
	if isProbeDelivered() {
		t.Fatal("the guest received a probe before the restart")
	}
	requireSuccess(t, f.Restart())
	if isProbeDelivered() {
		t.Error("the guest received the probe, expected only the packet after it")
	}
}
