package linux_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLinuxAgentCountsPrefixes(t *testing.T) {
	t.Parallel()
	f, tuple := startFixture(t), conformance.ToTunnel.GetFlow()
	c := connectCollector(t, f.Dial)
	if !c.status.GetCountsPrefixes() {
		t.Error("counts_prefixes is false, expected true")
	}
	// The first two have the same first tuple, and the last the same mask as the first.
	sources, expectedCounts := []string{"10.0.0.0/24", "10.0.0.0/32", "0.0.0.0/0", "10.0.1.0/24"}, []uint64{3, 1, 5, 1}
	request := &pb.Subscribe{Tag: c.tag, DriverId: 1, Lease: int64(time.Hour), FlushInterval: int64(time.Hour)}
	for index, source := range sources {
		selector := tuple.Selector()
		selector.Source, selector.SourcePort = netip.MustParsePrefix(source), 0
		flows := []*pb.NetworkFlow{{Network: conformance.Network, Flow: selector.Proto()}}
		request.Counters = append(request.Counters, &pb.Counter{CounterId: uint32(index), Peer: conformance.PreviousSwitchID, Flows: flows},
			&pb.Counter{CounterId: uint32(index), Peer: conformance.NextSwitchID, Sent: true, Flows: flows})
	}
	c.requestTime++
	request.RequestTime = c.requestTime
	requireSuccess(t, c.connection.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}}))
	c.receiveUntil(func() bool { return len(c.watermark.GetCounters()) == len(request.GetCounters()) })
	requireSuccess(t, f.SendFromTunnel(nil, conformance.ToPort.BuildFrame(0)))
	f.receiveOutput(t)
	for index, source := range []string{"10.0.0.0", "10.0.0.1", "10.0.0.200", "10.0.1.1", "172.16.0.1"} {
		tuple.Source, tuple.SourcePort = netip.MustParseAddr(source), uint16(index+1)
		requireSuccess(t, f.SendFromTunnel(nil, buildFrame(packet.Template{Flow: tuple})))
		f.receiveOutput(t)
	}
	// A marked packet counts only as sent.
	requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)))
	f.receiveOutput(t)
	c.fetch()
	actual := map[bool][]uint64{}
	for _, reading := range c.watermark.GetCounters() {
		actual[reading.GetSent()] = append(actual[reading.GetSent()], reading.GetPacketCount())
	}
	if expected := (map[bool][]uint64{false: expectedCounts, true: {4, 1, 6, 1}}); fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the counts of %v, by whether they are of sent packets, are %v, expected %v", sources, actual, expected)
	}
}
