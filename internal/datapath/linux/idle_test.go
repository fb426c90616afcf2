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
	waitUntil(t, "the underlay has one program", func() (hasOne bool) {
		requireSuccess(t, h.Do(func() error {
			device, err := net.InterfaceByName("eth0")
			if err != nil {
				return err
			}
			attached, err := link.QueryPrograms(link.QueryOptions{Target: device.Index, Attach: ebpf.AttachTCXIngress})
			hasOne = err == nil && len(attached.Programs) == 1
			return err
		}))
		return hasOne
	})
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
