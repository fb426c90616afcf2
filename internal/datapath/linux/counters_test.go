package linux_test

import (
	"net"
	"slices"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// consumePackets frees each packet for the interface with name after the agent's tc program, so that no tracepoint shows
// it. To the agent that is a packet for which the kernel has skipped the tracepoints' programs.
func (f *fixture) consumePackets(t *testing.T, name string) (stop func() error) {
	const stolen, priority = 4, 100 // TC_ACT_STOLEN
	program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "test", Type: ebpf.SchedCLS}, func(b *bpf.Builder) { b.Return(stolen) })
	requireSuccess(t, err)
	defer program.Close()
	var attached bpf.Attachment
	requireSuccess(t, f.host.Do(func() error {
		device, err := net.InterfaceByName(name)
		if err == nil {
			attached, err = bpf.AttachFilter(program, device.Index, bpf.Egress, bpf.FilterOptions{Name: "test", Priorities: []uint16{priority}})
		}
		return err
	}))
	return func() error { return f.host.Do(attached.Close) }
}

// getLeaveCount returns the flow count in the leave record of packetID.
func (c *collector) getLeaveCount(packetID mark.PacketID) uint64 {
	for _, logged := range c.records {
		if logged.GetKind() == pb.EventKind_leave && logged.PacketID == packetID {
			return logged.FlowCount
		}
	}
	c.Fatalf("packet %d has no leave record", packetID)
	return 0
}

func TestPingsWithOneTupleAreCountedApart(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c := connectCollector(t, f.Dial)
	tuple := conformance.ToTunnel.GetFlow()
	tuple.Protocol, tuple.SourcePort, tuple.DestinationPort = flow.ICMP, 0, 0
	own := buildFrame(packet.Template{Flow: tuple})
	other := slices.Clone(own)
	const identifierOffset = packet.EthernetHeaderSize + 20 + 4
	other[identifierOffset]++
	for packetID := range mark.PacketID(2) {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, PacketID: packetID, HopIndex: 1}.Append(nil), own))
		c.fetch()
		requireSuccess(t, f.SendFromTunnel(nil, other), f.SendFromTunnel(nil, other), f.SendFromTunnel(nil, own))
		c.fetch()
	}
	if arrivedCount, _ := c.readCounter(pb.EventKind_arrive); arrivedCount != 4 || c.getLeaveCount(1) != 3 {
		t.Errorf("%d packets have arrived and the second mark left as packet %d, expected 4 and 3", arrivedCount, c.getLeaveCount(1))
	}
}

func TestLeaveCounterIsWithheldOnceItLacksAPacket(t *testing.T) {
	for name, route := range map[string]conformance.Route{"eth0": conformance.ToTunnel, "vm2": conformance.ToPort} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			f.AllowLoss()
			c := connectCollector(t, f.Dial)
			send := func(encodedMark []byte) {
				requireSuccess(t, f.SendFromTunnel(encodedMark, route.BuildFrame(0)))
				c.fetch()
			}
			sendMarked := func(packetID mark.PacketID) { send(mark.Mark{Tag: 1, PacketID: packetID, HopIndex: 1}.Append(nil)) }
			sendMarked(0)

			// A drop that the kernel shows leaves the counter exact.
			requireSuccess(t, f.runTC("qdisc add dev "+name+" root pfifo limit 0"))
			send(nil)
			requireSuccess(t, f.runTC("qdisc delete dev "+name+" root"))
			send(nil)
			sendMarked(1)
			if reading, _ := c.readCounter(pb.EventKind_leave); c.getLeaveCount(1) != 3 || reading != 3 {
				t.Errorf("after a drop by the qdisc the record has the count %d and the reading is %d, expected 3", c.getLeaveCount(1), reading)
			}

			stop := f.consumePackets(t, name)
			send(nil)
			requireSuccess(t, stop())
			if reading, found := c.readCounter(pb.EventKind_leave); found {
				t.Errorf("after a packet without an event the reading is %d, expected none", reading)
			}
			sendMarked(2)
			if arrivedCount, _ := c.readCounter(pb.EventKind_arrive); c.getLeaveCount(2) != 0 || arrivedCount != 6 || c.gapCount > 0 {
				t.Errorf("the next record has the count %d, with %d arrivals and %d gaps; expected no count, 6 arrivals and no gap", c.getLeaveCount(2), arrivedCount, c.gapCount)
			}
		})
	}
}
