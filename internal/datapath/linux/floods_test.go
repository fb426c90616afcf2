package linux_test

import (
	"encoding/binary"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// attachProgram runs the statements of build as a tc filter of the interface with name.
func (f *fixture) attachProgram(t *testing.T, name string, direction bpf.Direction, build func(*bpf.Builder)) {
	program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "test_filter", Type: ebpf.SchedCLS}, build)
	requireSuccess(t, err)
	requireSuccess(t, f.host.Do(func() error {
		found, err := net.InterfaceByName(name)
		if err == nil {
			_, err = bpf.AttachFilter(program, found.Index, direction, bpf.FilterOptions{Name: "operator", Priorities: []uint16{50}})
		}
		return err
	}), program.Close())
}

func buildTunnelKeySetter(b *bpf.Builder) {
	key := bpf.DeclareZero[bpf.TunnelKey](b)
	b.Set(key.Field("Network"), bpf.Constant(conformance.Network))
	b.Set(bpf.As[uint32](key.Field("Remote"), 0), bpf.Constant(binary.BigEndian.Uint32(switchtest.NextAddress.AsSlice())))
	b.Run(asm.FnSkbSetTunnelKey, bpf.Context(), key.Address(), bpf.Constant(key.Size()), bpf.Constant(unix.BPF_F_ZERO_CSUM_TX))
	b.Return(bpf.Continue)
}

// The link of vm3 is down.
func TestBridgeReportsAFloodAndThePortsThatAreDown(t *testing.T) {
	const addTunnel, addDownPort = "ip link set geneve0 address 02:00:00:00:00:74 master br0", "ip link set vm3 address 02:00:00:00:00:73 master br0"
	const addPort, addEntry = "ip link set vm2 address 02:00:00:00:00:72 master br0", "bridge fdb add 02:00:00:00:00:01 master static dev "
	const flood, unicast = "flood to " + conformance.NextSwitchID, "leave to " + conformance.NextSwitchID
	for name, test := range map[string]struct{ commands, expected []string }{
		"a flood to a tunnel":               {[]string{addTunnel}, []string{flood}},
		"a known address behind a tunnel":   {[]string{addTunnel, addDownPort, addEntry + "geneve0"}, []string{unicast}},
		"a down port beside a tunnel":       {[]string{addTunnel, addDownPort}, []string{flood, "port_down at vm-3/eth0"}},
		"a down port beside another port":   {[]string{addPort, addDownPort}, []string{"leave to " + conformance.DestinationPortName, "port_down at vm-3/eth0"}},
		"a known address beside a down one": {[]string{addPort, addDownPort, addEntry + "vm2"}, []string{"leave to " + conformance.DestinationPortName}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			f.runCommands(t, "ip link add br0 address 02:00:00:00:00:77 up type bridge", "ip link set vm1 address 02:00:00:00:00:71 master br0")
			// Bridge netfilter would replace the tunnel metadata.
			f.runCommands(t, append(test.commands, "sysctl --ignore --write net.bridge.bridge-nf-call-iptables=0")...)
			f.attachProgram(t, "vm1", bpf.Ingress, buildTunnelKeySetter)
			waitUntil(t, "two ports of the bridge forward", func() bool {
				output, err := f.host.Run(nil, "bridge", "link", "show")
				return err == nil && strings.Count(output, "state forwarding") == 2
			})
			f.startAgent(t)
			c := connectCollector(t, f.Dial)
			c.tag = 1
			c.subscribe()
			c.openSampler(conformance.ToPort.GetFlow().Selector(), 1, 10)
			frame := conformance.ToPort.BuildFrame(0)
			copy(frame[6:], switchtest.PeerHardwareAddress)
			requireSuccess(t, f.SendFromPort(frame))
			c.fetch()
			var actual []string
			for _, sequence := range slices.Sorted(maps.Keys(c.records)) {
				switch record := c.records[sequence]; {
				case record.GetIsFlooded():
					actual = append(actual, "flood to "+record.GetPeer())
				case record.GetKind() == pb.EventKind_leave:
					actual = append(actual, "leave to "+record.GetPeer())
				case record.GetKind() == pb.EventKind_error:
					actual = append(actual, record.GetDrop().GetReason().String()+" at "+record.GetPeer())
				}
			}
			if !slices.Equal(actual, test.expected) || c.gapCount > 0 {
				t.Errorf("there are %d gaps and the records %q, expected no gap and %q", c.gapCount, actual, test.expected)
			}
		})
	}
}
