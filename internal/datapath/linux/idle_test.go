package linux_test

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
)

// The kernel drops the packets of an interface while it adds a qdisc.
func TestAgentsAddNoQdiscAndLeaveOneProbeFilter(t *testing.T) {
	t.Parallel()
	h := buildOverlay(t, overlayConfig{}).hosts[0]
	for range 3 {
		h.startAgent(t)
		connectCollector(t, h.Dial)
		h.agent.Kill()
		agentLog, err := os.ReadFile(filepath.Join(h.Directory, "agent.log"))
		if requireSuccess(t, err); strings.Contains(string(agentLog), "skb->tc_index") || strings.Contains(string(agentLog), "the filter that outlives") {
			t.Errorf("the agent's log is %s, expected no warning about the probe filter", agentLog)
		}
	}
	qdiscs, err := h.Run(nil, "tc", "qdisc", "show")
	if requireSuccess(t, err); strings.Contains(qdiscs, "clsact") {
		t.Errorf("the qdiscs are %q, expected no clsact", qdiscs)
	}
	waitUntil(t, "the underlay has one program", func() bool { return countIngressPrograms(t, h) == 1 })
}

// countIngressPrograms returns the number of tcx programs at the ingress of the underlay interface of h.
func countIngressPrograms(t *testing.T, h *pairedHost) (count int) {
	requireSuccess(t, h.Do(func() error {
		device, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		attached, err := link.QueryPrograms(link.QueryOptions{Target: device.Index, Attach: ebpf.AttachTCXIngress})
		if err == nil {
			count = len(attached.Programs)
		}
		return err
	}))
	return count
}

func TestMTUProbeChangesNoRouteBesideARawSocket(t *testing.T) {
	t.Parallel()
	o := buildOverlay(t, overlayConfig{})
	o.startAgents(t)
	requireSuccess(t, o.router.RunIP("link set uplink1 mtu 1400"))
	peerAddress, mtu := netip.MustParseAddr(o.formatUnderlayAddress(1, 1)), 0
	requireSuccess(t, o.hosts[0].Do(func() error {
		socket, err := net.ListenPacket("ip4:icmp", "")
		if err != nil {
			return err
		}
		defer socket.Close()
		mtu, err = pathmtu.Measure(t.Context(), peerAddress, 1500)
		return err
	}))
	route, err := o.hosts[0].Run(nil, "ip", "route", "get", peerAddress.String())
	if requireSuccess(t, err); mtu != 1400 || strings.Contains(route, "mtu") {
		t.Errorf("the measured MTU is %d and the route %q, expected 1400 and a route without an MTU", mtu, route)
	}
}

func TestProbeFilterOfAnOmittedInterfaceHidesNoMark(t *testing.T) {
	t.Parallel()
	o := buildOverlay(t, overlayConfig{})
	receiver := o.hosts[1]
	receiver.startAgent(t)
	connectCollector(t, receiver.Dial)
	receiver.agent.Kill()
	requireSuccess(t, receiver.RunIP("link set eth0 name omitted", "link add eth0 up type veth peer name unused"))
	o.startAgents(t)
	client, server := o.traceFlow(t, flow.UDP, 1)
	if o.sendUntilMarked(t, 1, o.newDatagramSender(t, client, server)); o.collectors[1].gapCount == 0 {
		t.Error("the receiver has no gap, expected one for the mark that it did not see")
	}
}

func TestHostWithoutAnAgentRestoresTheOuterTTL(t *testing.T) {
	o := startOverlay(t, overlayConfig{})
	client, server := o.traceFlow(t, flow.UDP, 3)
	o.hosts[1].agent.Kill()
	o.collectors = o.collectors[:1]
	requireSuccess(t, o.hosts[1].ApplyRules("table ip lab { chain lifetimes { type filter hook input priority 0; udp dport 4789 ip ttl != 63 drop; }; }"))
	// The kernel detaches the programs of a killed agent a little later.
	waitUntil(t, "the underlay has one program", func() bool { return countIngressPrograms(t, o.hosts[1]) == 1 })
	o.sendUntilMarked(t, 3, o.newDatagramSender(t, client, server))
}
