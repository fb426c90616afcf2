package linux_test

import (
	"net"
	"strings"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/mark"
)

func buildMarkBitFilter(b *bpf.Builder) {
	b.If(bpf.SocketBuffer("Mark").Mask(^uint32(linuxhost.NetworkMask)).IsNot(0), func() { b.Return(bpf.Discard) })
	b.Return(bpf.Continue)
}

// attachWithTCX is attachProgram at the egress, for a program that no listing of filters shows.
func (f *fixture) attachWithTCX(t *testing.T, name string, build func(*bpf.Builder)) {
	program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "test_filter", Type: ebpf.SchedCLS}, build)
	requireSuccess(t, err)
	requireSuccess(t, f.host.Do(func() error {
		found, err := net.InterfaceByName(name)
		if err != nil {
			return err
		}
		attachment, err := bpf.Attach(program, found.Index, bpf.Egress)
		if err == nil {
			t.Cleanup(func() { _ = attachment.Close() })
		}
		return err
	}), program.Close())
}

func TestProgramOnTheAgentsMarkBitsDropsNoTracedPacket(t *testing.T) {
	for name, attach := range map[string]func(*testing.T, *fixture){
		"filter": func(t *testing.T, f *fixture) { f.attachProgram(t, "vm2", bpf.Egress, buildMarkBitFilter) },
		"tcx":    func(t *testing.T, f *fixture) { f.attachWithTCX(t, "vm2", buildMarkBitFilter) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			if attach(t, f); !f.deliversPacket(t, mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)) {
				t.Fatal("without the agent the marked packet was dropped")
			}
			f.startAgent(t)
			f.expectFollowedDelivery(t, 1)
		})
	}
}

// A filter that accepts a packet erases skb->tc_index, so the packet can be followed only by skb->mark.
func TestPacketIsFollowedPastAProgramThatIsDeclaredSafe(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	f.attachProgram(t, "vm2", bpf.Egress, func(b *bpf.Builder) { b.Return(0) })
	f.startAgent(t, "--mark-safe-interface=vm2")
	f.expectFollowedDelivery(t, 1)
}

func TestAgentNoticesANewReaderWithoutARefreshInterval(t *testing.T) {
	for name, command := range map[string]string{
		"nftables": "nft 'add rule inet lab acl meta mark & 0xffff0000 != 0 drop'",
		// The program returns SKF_AD_MARK.
		"tc":   "tc qdisc add dev lo clsact; tc filter add dev lo egress bpf bytecode '2,32 0 0 4294963220,22 0 0 0'",
		"xfrm": "ip xfrm policy add dst 10.0.0.0/8 dir fwd mark 0 mask 0xffff0000 action allow",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, "--refresh-interval=1h")
			hasNoticed := func() bool { return strings.Contains(f.ReadAgentLog(), "reads bits of --skb-mark-mask") }
			if f.expectFollowedDelivery(t, 1); hasNoticed() {
				t.Fatal("the agent has found a reader before the change")
			}
			_, err := f.host.Run(nil, "sh", "-ec", command)
			requireSuccess(t, err)
			waitUntil(t, "the agent has found the reader", hasNoticed)
			f.expectFollowedDelivery(t, 2)
		})
	}
}
