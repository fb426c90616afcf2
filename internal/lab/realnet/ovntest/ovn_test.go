package ovntest

import (
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/cli"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/qemu"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var (
	isInMachine = flag.Bool("in-machine", false, "set by TestOVN for the test binary in a virtual machine")
	// Linux reports the drops of Open vSwitch from 6.6 on.
	reportsDrops = flag.Bool("reports-drops", false, "set with -in-machine if the kernel reports the drops of Open vSwitch")
)

// TestMain makes the test binary act as hoptrace when that is its first argument.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "hoptrace" {
		os.Args = os.Args[1:]
		os.Exit(cli.Main())
	}
	os.Exit(slowtest.RunPackage(m))
}

func TestOVN(t *testing.T) {
	if *isInMachine {
		traceAcrossOVN(t)
		return
	}
	kernels, err := qemu.ListKernels()
	for _, program := range []string{"ovn-northd", "ovn-controller", "ovs-vswitchd", "ip", "ping", "tcpdump"} {
		_, lookupError := exec.LookPath(program)
		err = errors.Join(err, lookupError)
	}
	if err != nil {
		t.Skipf("cannot run OVN in a virtual machine: %v", err)
	}
	binary, err := os.Executable()
	requireSuccess(t, err)
	for _, kernel := range kernels {
		t.Run(kernel.String(), func(t *testing.T) {
			// Emulated CPUs that share a core wait for each other's locks, and take many times as long.
			if runtime.NumCPU() >= len(kernels)*qemu.MaxCPUCount {
				t.Parallel()
			}
			modules := []string{"veth", "tun", "bridge", "vport-geneve", "sch_ingress", "cls_bpf", "crc32c", "cls_basic", "act_police", "nf_flow_table_inet"}
			requireSuccess(t, kernel.Run(t.Context(), t.TempDir(), modules, t.Output(), binary, "-test.run=^TestOVN$", "-test.v", "-in-machine",
				fmt.Sprint("-reports-drops=", kernel.Major > 6 || kernel.Minor >= 6)))
		})
	}
}

// tracedFlow is a flow from vm1, and what its verdict must say.
type tracedFlow struct {
	// network, source and destination are those of net.Dial.
	network, source, destination string
	// deniedAt and aclPriority are empty for a healthy flow.
	deniedAt, aclPriority, ruleText string
	reason                          pb.DropReason
	// allowGroups is set for a default deny.
	allowGroups string
	// isUpcalled is set if every packet goes to ovn-controller, which each kernel reports.
	isUpcalled bool
	// isIdle is set if no packet finds a cached flow in the kernel.
	isIdle bool
	// hasBursts is set if some writes are large enough for segmentation offload.
	hasBursts bool
	fault     linkFault
}

func (f tracedFlow) getSourcePort() uint16 { return netip.MustParseAddrPort(f.source).Port() }

// isLossless reports whether neither a rule nor the link drops packets of f.
func (f tracedFlow) isLossless() bool { return f.deniedAt == "" && !f.fault.hasLoss }

var faultyLinkFlows = map[string]tracedFlow{
	"loss and jitter":       {network: "udp", source: "10.0.0.1:4020", destination: "10.0.0.2:7000", fault: linkFault{hasLoss: true, hasJitter: true}},
	"loss and jitter, IPv6": {network: "udp", source: "[fd00::1]:4021", destination: "[fd00::2]:7000", fault: linkFault{hasLoss: true, hasJitter: true}},
	"jitter":                {network: "udp", source: "10.0.0.1:4022", destination: "10.0.0.2:7000", fault: linkFault{hasJitter: true}},
	"stripping and jitter":  {network: "udp", source: "10.0.0.1:4023", destination: "10.0.0.2:7000", fault: linkFault{stripsMarks: true, hasJitter: true}},
	// Receive offload merges a stripped segment with those that follow it.
	"stripping with offloads":       {network: "tcp", source: "10.0.0.1:4024", destination: "10.0.0.2:7000", hasBursts: true, fault: linkFault{stripsMarks: true}},
	"stripping with offloads, IPv6": {network: "tcp", source: "[fd00::1]:4025", destination: "[fd00::2]:7000", hasBursts: true, fault: linkFault{stripsMarks: true}},
}

var tracedFlows = map[string]tracedFlow{
	"healthy":       {network: "udp", source: "10.0.0.1:4001", destination: "10.0.0.2:7000"},
	"healthy IPv6":  {network: "tcp", source: "[fd00::1]:4002", destination: "[fd00::2]:7000"},
	"load balancer": {network: "tcp", source: "10.0.0.1:4003", destination: "10.0.9.9:80"},
	"denied at the receiver": {
		network: "udp", source: "10.0.0.1:4004", destination: "10.0.0.2:7001", deniedAt: "hv2", aclPriority: "1001", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 1001 (outport == "vm2" && udp.dst == 7001) drop`,
	},
	"denied at the sender": {
		network: "udp", source: "[fd00::1]:4005", destination: "[fd00::2]:7002", deniedAt: "hv1", aclPriority: "1002", reason: pb.DropReason_acl_deny,
		ruleText: `from-lport 1002 (ip6 && udp.dst == 7002) drop`,
	},
	"denied behind the load balancer": {
		network: "udp", source: "10.0.0.1:4006", destination: "10.0.9.9:53", deniedAt: "hv2", aclPriority: "1003", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 1003 (ip4.dst == 10.0.0.2 && udp.dst == 7003) drop`,
	},
	"routed": {network: "udp", source: "10.0.0.1:4010", destination: "10.1.0.3:7000"},
	"denied behind the router": {
		network: "udp", source: "10.0.0.1:4011", destination: "10.1.0.3:7006", deniedAt: "hv2", aclPriority: "1006", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 1006 (udp.dst == 7006) drop`,
	},
	"allowed by no rule": {
		network: "udp", source: "10.0.0.1:4013", destination: "10.1.0.3:7007", deniedAt: "hv2", aclPriority: "901", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 901 (outport == @neutron_pg_drop && ip) drop`, allowGroups: "port group tenant",
	},
	// The match needs a conjunction of OpenFlow flows.
	"denied by a port group": {
		network: "udp", source: "10.0.0.1:4009", destination: "10.0.0.2:7005", deniedAt: "hv2", aclPriority: "1005", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 1005 (outport == @servers && ip4.src == $clients && udp.dst == {7005, 7010}) drop`,
	},
	// The kernel gives the packet to ovn-controller, and reports that in place of a drop.
	"denied and logged": {
		network: "udp", source: "10.0.0.1:4008", destination: "10.0.0.2:7004", deniedAt: "hv2", aclPriority: "1004", reason: pb.DropReason_acl_deny,
		ruleText: `to-lport 1004 (udp.dst == 7004) drop`, isUpcalled: true,
	},
	"spoofed": {network: "udp", source: "10.0.0.77:4007", destination: "10.0.0.2:7000", deniedAt: "hv1", reason: pb.DropReason_spoof_check},
}

func traceAcrossOVN(t *testing.T) {
	// The kernel patches its receive path for the first and after the last socket with timestamps, such as that of ping,
	// and QEMU may crash it then. This one stays open.
	timestampSocket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err, unix.SetsockoptInt(timestampSocket, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1))
	c := startCloud(t)
	central := c.hosts[0]
	c.startServers(c.guests[1])
	c.startServers(c.startRoutedGuest())
	c.configureOVN("lb-add web 10.0.9.9:80 10.0.0.2:7000 tcp -- ls-lb-add blue web -- lb-add dns 10.0.9.9:53 10.0.0.2:7003 udp -- ls-lb-add blue dns " +
		"-- lsp-set-addresses vm1 '02:00:00:00:00:01 10.0.0.1 10.0.0.77 fd00::1' -- acl-add blue from-lport 1 ip allow-related " +
		`-- acl-add blue to-lport 1001 'outport == "vm2" && udp.dst == 7001' drop ` +
		"-- acl-add blue from-lport 1002 'ip6 && udp.dst == 7002' drop " +
		"-- acl-add blue to-lport 1003 'ip4.dst == 10.0.0.2 && udp.dst == 7003' drop " +
		"-- create address_set name=clients addresses=10.0.0.1,10.0.0.9 -- pg-add servers vm2 " +
		"-- --type=port-group acl-add servers to-lport 1005 'outport == @servers && ip4.src == $clients && udp.dst == {7005, 7010}' drop " +
		"-- pg-add neutron_pg_drop vm3 -- acl-add neutron_pg_drop to-lport 901 'outport == @neutron_pg_drop && ip' drop " +
		"-- pg-add tenant vm3 -- acl-add tenant to-lport 902 'outport == @tenant && udp.dst == 7000' allow " +
		"-- acl-add red to-lport 1006 'udp.dst == 7006' drop -- --log acl-add blue to-lport 1004 'udp.dst == 7004' drop")
	c.waitForForwarding()
	c.configureOVN("--wait=hv sync")
	requireSuccess(t, c.guests[0].RunIP("route add 10.0.9.9 via 10.0.0.2", "address add 10.0.0.77/24 dev eth0", "neighbor replace 10.0.0.2 lladdr 02:00:00:00:00:02 dev eth0"))
	c.waitForOutput(central, "hoptrace inventory import-ovn unix:DIR/sb.sock", "2 switches, 2 networks, 3 VMs")
	c.start(central, "follower", "hoptrace inventory import-ovn unix:DIR/sb.sock --follow")
	c.waitForAgent(c.hosts[0], 1)
	c.waitForAgent(c.hosts[1], 2)
	c.checkTrace("healthy and idle", "vm1/eth0", tracedFlow{network: "udp", source: "10.0.0.1:4012", destination: "10.0.0.2:7000", isIdle: true})
	capture := c.start(c.hosts[1], "tcpdump", "tcpdump --interface eth0 --relinquish-privileges=root --packet-buffered -w DIR/underlay.pcap udp port 6081")
	c.waitForOutput(c.hosts[1], "cat DIR/tcpdump.out", "listening on")

	var traces errgroup.Group
	traces.SetLimit(runtime.NumCPU())
	for name, traced := range tracedFlows {
		traces.Go(func() error {
			c.checkTrace(name, "vm1/eth0", traced)
			return nil
		})
	}
	requireSuccess(t, traces.Wait())
	c.checkWholeNIC()
	c.checkDropHistory()
	c.checkProbeRefusal()
	capture.Kill()
	c.checkMarkedHeaders(c.hosts[1].getPath("underlay.pcap"))
	// These traces mostly wait for late packets, so they need no processor each.
	var linkTraces sync.WaitGroup
	for name, traced := range faultyLinkFlows {
		linkTraces.Go(func() { c.checkTrace(name, "vm1/eth0", traced) })
	}
	linkTraces.Wait()

	// ovn-controller deletes all flows but its own when it starts. The agent has none.
	c.controllers[1].Kill()
	c.startController(1)
	c.configureOVN("--wait=hv set logical_switch_port vm1 external_ids:hoptrace-port=client/ens3")
	c.waitForOutput(central, "hoptrace inventory get client", "ens3")
	c.checkTrace("denied after a restart of ovn-controller and a change of name", "client/ens3", tracedFlows["denied at the receiver"])

	// Before Linux 6.6 the programs of a killed agent stay attached until the next one replaces them.
	c.agents[1].Kill()
	requireSuccess(t, os.Remove(c.hosts[1].getPath("agent.out")))
	c.moveTunnelsToIPv6()
	c.waitForForwarding()
	c.startAgent(1)
	c.waitForAgent(c.hosts[1], 2)
	c.waitForOutput(central, "hoptrace inventory export", "[2001:db8::2]:7444")
	for _, name := range []string{"healthy", "denied at the receiver"} {
		traces.Go(func() error {
			c.checkTrace(name+", with a new agent and an IPv6 underlay", "client/ens3", tracedFlows[name])
			return nil
		})
	}
	requireSuccess(t, traces.Wait())
	c.checkRateLimit()
	c.checkFlowtableRefusal()
}

func (c *cloud) checkProbeRefusal() {
	// The exit status tells the outcome, which the output has too.
	output, _ := c.hosts[0].runCommand("hoptrace trace --vm vm1/eth0 --probe --deadline 150s --retry-timeout 150s --flow 'udp 10.0.0.1:4100 -> 10.0.0.2:7000'")
	if c.Logf("a trace with probes:\n%s", output); !strings.Contains(output, "cannot send probes") {
		c.Error("expected a refusal that says why")
	}
}

func (c *cloud) runTrace(portName string, traced tracedFlow) (*pb.Trace, error) {
	directions := map[bool]string{true: "both", false: "forward"}[traced.deniedAt == "" && traced.fault == linkFault{}]
	packetCap := 30
	if traced.isIdle {
		// Each purge of the cached flows takes about a second under emulation.
		packetCap = 8
	}
	// The exit status tells the outcome, which the output has too.
	output, runError := c.hosts[0].runCommand(fmt.Sprintf("hoptrace trace --vm %s --direction %s --packet-cap %d --rate %d --window 40s --deadline 150s --retry-timeout 150s -o json --flow '%s %s -> %s'",
		portName, directions, packetCap, marksPerSecond, traced.network, traced.source, traced.destination))
	trace := &pb.Trace{}
	if err := protojson.Unmarshal([]byte(output), trace); err != nil || len(trace.GetVerdict().GetDirections()) == 0 {
		return nil, errors.Join(fmt.Errorf("the output is %.1000q", output), runError, err)
	}
	return trace, nil
}

// checkHealthyTrace requires that every marked packet of both directions was delivered across both hosts. A direction
// may be inconclusive only because of a stall that the heartbeats have measured.
func (c *cloud) checkHealthyTrace(name string, trace *pb.Trace) {
	verdict := trace.GetVerdict()
	for _, direction := range verdict.GetDirections() {
		if len(verdict.GetDirections()) != 2 || len(direction.GetNodes()) != 2 || direction.GetDeliveredCount() != direction.GetMarkedCount() {
			c.Errorf("%s: the verdict is {%v}, expected the delivery of all packets across both hosts in both directions", name, verdict)
		} else if direction.GetOutcome() == pb.Outcome_no_loss {
			continue
		} else if err := c.stalls.checkCause(trace.GetSubmitTime().AsTime(), direction); err != nil {
			c.Errorf("%s: the verdict is {%v}, expected no_loss: %v", name, verdict, err)
		} else {
			c.Logf("%s: a measured stall confirms the cause {%v}", name, direction.GetCause())
		}
	}
}

func hasWholeOuterHeader(site *pb.LossSite) bool {
	return slices.ContainsFunc(site.GetUnderlay().GetPaths(), func(path *pb.UnderlayPath) bool {
		header := path.GetHeader()
		return header.GetSourceAddress() != header.GetDestinationAddress() && header.GetSourcePort() != 0 && header.GetInterfaceName() != ""
	})
}

// checkFaultyLink requires that the link is named if it loses packets, and only then.
func (c *cloud) checkFaultyLink(name string, fault linkFault, verdict *pb.Verdict) {
	sites := verdict.GetDirections()[0].GetLossSites()
	isNamed := len(sites) == 1 && sites[0].GetKind() == pb.SiteKind_before_hop && sites[0].GetPreviousSwitchId() == "hv1" && sites[0].GetSwitchId() == "hv2"
	switch {
	case fault.hasLoss && (!isNamed || verdict.GetOutcome() != pb.Outcome_dropped):
		c.Errorf("%s: the verdict is {%v}, expected dropped between hv1 and hv2", name, verdict)
	case fault.hasLoss && !hasWholeOuterHeader(sites[0]):
		c.Errorf("%s: the underlay report is {%v}, expected both addresses, the source port and the interface", name, sites[0].GetUnderlay())
	case !fault.hasLoss && len(sites) > 0:
		c.Errorf("%s: the verdict is {%v}, expected no site", name, verdict)
	case fault.stripsMarks && verdict.GetReason() != pb.InconclusiveReason_mark_lost:
		c.Errorf("%s: the verdict is {%v}, expected mark_lost", name, verdict)
	}
}

func (c *cloud) checkTrace(name, portName string, traced tracedFlow) {
	var trace *pb.Trace
	var err error
	c.runWithTraffic(name, traced, func() { trace, err = c.runTrace(portName, traced) })
	if err != nil {
		c.Errorf("%s: %v", name, err)
		return
	}
	verdict, period := trace.GetVerdict(), interval{trace.GetSubmitTime().AsTime(), trace.GetVerdictTime().AsTime()}
	c.Logf("%s: the machine stalled for %v of the trace's %v", name, c.stalls.measureStall(period), period.end.Sub(period.start))
	forward := verdict.GetDirections()[0]
	c.Logf("%s: %s %s, %d delivered, %d lost, %d unproven, sites %v, counts {%v}", name, verdict.GetOutcome(), verdict.GetReason(),
		forward.GetDeliveredCount(), forward.GetLostCount(), forward.GetUnprovenCount(), forward.GetLossSites(), forward.GetFlowCounts())
	switch sites := forward.GetLossSites(); {
	case traced.fault != linkFault{}:
		c.checkFaultyLink(name, traced.fault, verdict)
	case traced.deniedAt == "":
		c.checkHealthyTrace(name, trace)
	case !*reportsDrops && !traced.isUpcalled && len(sites) == 0:
		// Only a packet that finds no cached flow has an event, and then needs the exact site.
		if verdict.GetOutcome() != pb.Outcome_inconclusive || verdict.GetReason() != pb.InconclusiveReason_records_incomplete {
			c.Errorf("%s: the verdict is {%v}, expected records_incomplete, because the kernel does not show the drop", name, verdict)
		}
	case len(sites) != 1 || sites[0].GetSwitchId() != traced.deniedAt || sites[0].GetDrop().GetReason() != traced.reason || sites[0].GetDrop().GetRuleText() != traced.ruleText:
		c.Errorf("%s: the verdict is {%v}, expected one site at %s with %s by %q", name, verdict, traced.deniedAt, traced.reason, traced.ruleText)
	case sites[0].GetDrop().GetAllowGroups() != traced.allowGroups || strings.Contains(trace.GetNextStep(), "No allow rule matched") != (traced.allowGroups != ""):
		c.Errorf("%s: the drop is {%v} and the next step %q, expected a default deny only with the groups %q", name, sites[0].GetDrop(), trace.GetNextStep(), traced.allowGroups)
	case traced.aclPriority != "":
		named, err := c.hosts[0].runCommand("ovn-nbctl --db=unix:DIR/nb.sock get acl " + sites[0].GetDrop().GetRuleId() + " priority")
		if err != nil || strings.TrimSpace(named) != traced.aclPriority || (verdict.GetOutcome() != pb.Outcome_denied && (*reportsDrops || traced.isUpcalled)) {
			c.Errorf("%s: the outcome is %s by the ACL of priority %q (error %v), expected denied by %q", name, verdict.GetOutcome(), named, err, traced.aclPriority)
		}
	}
}

// checkMarkedHeaders requires that the mark follows OVN's own option, and that the C bit and the reserved bits are as
// OVN sends them. A wrong UDP checksum would not show on a veth, so it is verified here where it is final.
func (c *cloud) checkMarkedHeaders(path string) {
	file, err := os.Open(path)
	requireSuccess(c, err)
	defer file.Close()
	reader, err := pcapgo.NewReader(file)
	requireSuccess(c, err)
	markedCount, verifiedCount := 0, 0
	for frame, _, err := reader.ReadPacketData(); err == nil; frame, _, err = reader.ReadPacketData() {
		decoded := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Default)
		outer := decoded.Layer(layers.LayerTypeUDP).(*layers.UDP)
		const ownOptionSize, markOffset = 8, 8 + 8 + 4
		header := outer.Payload
		if header[0] == ownOptionSize/4 {
			continue
		}
		markedCount++
		if _, err := mark.Parse(header[markOffset:][:mark.Size]); err != nil || header[1] != 0x40 || header[markOffset-1] != mark.Size/4 {
			c.Fatalf("a marked packet has the header %x, expected the C bit, OVN's option and a valid mark (%v)", header[:markOffset+mark.Size], err)
		}
		// The outer checksum is computed for the inner packet as the NIC will complete it.
		inner := gopacket.NewPacket(header[markOffset+mark.Size:], layers.LayerTypeEthernet, gopacket.Default)
		if transport, isUDP := inner.TransportLayer().(*layers.UDP); isUDP {
			requireSuccess(c, transport.SetNetworkLayerForChecksum(inner.NetworkLayer()), outer.SetNetworkLayerForChecksum(decoded.NetworkLayer()))
			innerError, innerResult := transport.VerifyChecksum()
			checksumField := header[len(header)-len(transport.Payload)-2:]
			checksumField[0], checksumField[1] = byte(innerResult.Correct>>8), byte(innerResult.Correct)
			outerError, outerResult := outer.VerifyChecksum()
			if verifiedCount++; errors.Join(innerError, outerError) != nil || outer.Checksum == 0 || !outerResult.Valid {
				c.Fatalf("the marked packet %x has the outer checksum %+v", frame, outerResult)
			}
		}
	}
	if c.Logf("the capture has %d marked packets, of which %d have a verified checksum", markedCount, verifiedCount); verifiedCount < 30 {
		c.Error("expected at least 30")
	}
}
