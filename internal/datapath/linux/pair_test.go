package linux_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const waitTimeout = 30 * time.Second

var guestAddresses = [2]netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")}

// pairedHost is one of two hosts that have a guest each and all offloads on.
type pairedHost struct {
	*linuxhost.Host
	guest     *netns.Namespace
	agent     *netns.Process
	collector *switchtest.Collector
	peer      netip.Addr
	// agentFlags override those of linuxhost.
	agentFlags []string
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %s in vain until %s", waitTimeout, description)
		}
	}
}

// createGuest returns a namespace whose TCP neither paces, as BBR does, nor sends tail loss probes. Both use timers, and a kernel may
// skip the tracepoints' programs in an interrupt. The timers of a VM never run on its host.
func createGuest(t testing.TB) *netns.Namespace {
	guest := switchtest.CreateNamespace(t)
	requireSuccess(t, guest.SetParameter("ipv4/tcp_congestion_control", "reno"), guest.SetParameter("ipv4/tcp_early_retrans", "0"))
	return guest
}

func startPair(t testing.TB) (hosts [2]*pairedHost) {
	requireLinuxHost(t)
	namespaces := [2]*netns.Namespace{switchtest.CreateNamespace(t), switchtest.CreateNamespace(t)}
	requireSuccess(t, namespaces[0].ConnectWithOffloads("eth0", namespaces[1], "eth0", 1600))
	for index, namespace := range namespaces {
		h := &pairedHost{guest: createGuest(t), peer: netip.AddrFrom4([4]byte{192, 0, 2, byte(2 - index)})}
		var err error
		h.Host, err = linuxhost.Start(namespace, t.TempDir())
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, h.Close()) })
		requireSuccess(t, h.RunIP(fmt.Sprintf("address add 192.0.2.%d/24 dev eth0", index+1)), h.ConnectWithOffloads("tap0", h.guest, "eth0", 1500),
			h.AddNetwork(conformance.Network), h.AddPort("tap0", conformance.SourcePortName, conformance.Network, guestAddresses[index]),
			h.AddTunnelRoute(conformance.Network, netip.MustParsePrefix("10.0.0.0/8"), h.peer),
			h.guest.RunIP("link set eth0 arp off address "+linuxhost.HardwareAddress, fmt.Sprintf("address add %s/8 dev eth0", guestAddresses[index])))
		h.collector, hosts[index] = switchtest.IssueCertificates(t, filepath.Join(h.Directory, "certificates")), h
	}
	return hosts
}

func (h *pairedHost) startAgent(t testing.TB, flags ...string) {
	arguments, err := h.BuildAgentArguments(switchtest.SwitchID, filepath.Join(h.Directory, "certificates"), switchtest.AgentAddress, map[string]netip.Addr{"peer": h.peer})
	requireSuccess(t, err)
	h.agent, err = h.StartLogged(filepath.Join(h.Directory, "agent.log"), nil, slices.Concat([]string{os.Args[0]}, arguments, h.agentFlags, flags)...)
	requireSuccess(t, err)
}

func (h *pairedHost) Dial() (net.Conn, error) {
	connection, err := h.DialTCP(switchtest.AgentAddress)
	if err != nil {
		return nil, err
	}
	return h.collector.Connect(connection)
}

// connectGuests returns the two ends of a connection from the first guest to the second.
func connectGuests(t testing.TB, hosts [2]*pairedHost, protocol flow.Protocol) (client, server net.Conn, tuple flow.Tuple) {
	tuple = flow.Tuple{Protocol: protocol, Source: guestAddresses[0], SourcePort: 4000, Destination: guestAddresses[1], DestinationPort: 5000}
	client, server = connectAddresses(t, hosts, protocol, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
	return client, server, tuple
}

// dialAddresses is connectAddresses without the comparison of the guests' counts.
func dialAddresses(t testing.TB, hosts [2]*pairedHost, protocol flow.Protocol, source, destination netip.AddrPort) (client, server net.Conn) {
	var listener net.Listener
	requireSuccess(t, hosts[1].guest.Do(func() (err error) {
		if protocol == flow.TCP {
			listener, err = net.Listen("tcp", destination.String())
		} else {
			server, err = net.DialUDP("udp", net.UDPAddrFromAddrPort(destination), net.UDPAddrFromAddrPort(source))
		}
		return err
	}), hosts[0].guest.Do(func() (err error) {
		if protocol == flow.TCP {
			client, err = net.DialTCP("tcp", net.TCPAddrFromAddrPort(source), net.TCPAddrFromAddrPort(destination))
		} else {
			client, err = net.DialUDP("udp", net.UDPAddrFromAddrPort(source), net.UDPAddrFromAddrPort(destination))
		}
		return err
	}))
	if protocol == flow.TCP {
		var err error
		server, err = listener.Accept()
		requireSuccess(t, err, listener.Close())
	}
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
	return client, server
}

// connectAddresses is connectGuests for any source of the first guest and destination of the second.
func connectAddresses(t testing.TB, hosts [2]*pairedHost, protocol flow.Protocol, source, destination netip.AddrPort) (client, server net.Conn) {
	client, server = dialAddresses(t, hosts, protocol, source, destination)
	t.Cleanup(func() {
		switchtest.ExpectNoGuestLoss(t, source.String(), func() error {
			if protocol == flow.TCP {
				return switchtest.CompareTCPCounts(client, server)
			}
			return errors.Join(compareDatagramCounts(hosts[0].guest, hosts[1].guest), compareDatagramCounts(hosts[1].guest, hosts[0].guest))
		})
	})
	return client, server
}

// readGuestCounter returns a counter of the kernel of guest, by the name that nstat gives it.
func readGuestCounter(guest *netns.Namespace, name string) (count int, err error) {
	output, err := guest.Run(nil, "nstat", "--ignore", "--noupdate", "--zeros", name)
	if err == nil {
		_, err = fmt.Sscanf(output, "#kernel\n"+name+" %d", &count)
	}
	return count, err
}

// compareDatagramCounts returns an error unless receiver has received as many IPv4 datagrams as sender has sent.
func compareDatagramCounts(sender, receiver *netns.Namespace) error {
	sentCount, sentError := readGuestCounter(sender, "IpOutRequests")
	receivedCount, receivedError := readGuestCounter(receiver, "IpInDelivers")
	if err := errors.Join(sentError, receivedError); err != nil || receivedCount == sentCount {
		return err
	}
	return fmt.Errorf("%d of %d datagrams have arrived", receivedCount, sentCount)
}

type record struct {
	wire.Record
	*pb.Event
}

// collector is a connection to an agent, with what it has received for one trace.
type collector struct {
	testing.TB
	connection  *wire.Conn
	tag         uint64
	requestTime int64
	status      *pb.HopStatus
	records     map[uint32]record
	gapCount    int
	watermark   *pb.Watermark
}

func connectCollector(t testing.TB, dial func() (net.Conn, error)) *collector {
	return connectCollectorWithTag(t, dial, 1)
}

func connectCollectorWithTag(t testing.TB, dial func() (net.Conn, error), tag uint64) *collector {
	c := &collector{TB: t, tag: tag, records: map[uint32]record{}}
	waitUntil(t, "the agent listens", func() bool {
		connection, err := dial()
		c.connection = wire.NewConn(connection)
		return err == nil
	})
	t.Cleanup(func() { _ = c.connection.Close() })
	c.subscribe()
	c.receiveUntil(func() bool { return c.status.GetState() == pb.ArmState_armed })
	return c
}

func (c *collector) receiveUntil(isDone func() bool) {
	requireSuccess(c, c.connection.SetReadDeadline(time.Now().Add(waitTimeout)))
	for !isDone() {
		message := &pb.AgentMessage{}
		requireSuccess(c, c.connection.Receive(message))
		for _, status := range message.GetStatuses() {
			c.status = status
		}
		for _, batch := range message.GetBatches() {
			for row := range wire.Records(batch) {
				c.records[row.Sequence] = record{row, batch.GetEvents()[row.EventIndex]}
			}
			if c.gapCount += len(batch.GetGaps()); batch.GetWatermark() != nil {
				c.watermark = batch.GetWatermark()
			}
		}
	}
}

func (c *collector) subscribe(samplers ...*pb.Sampler) {
	c.sendRequest(&pb.Subscribe{Samplers: samplers})
}

// sendRequest completes request, and returns when the agent has answered it.
func (c *collector) sendRequest(request *pb.Subscribe) {
	c.requestTime++
	request.Tag, request.DriverId, request.RequestTime, request.Lease, request.FlushInterval = c.tag, 1, c.requestTime, int64(time.Hour), int64(time.Hour)
	requireSuccess(c, c.connection.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}}))
	c.receiveUntil(func() bool { return c.status.GetRequestTime() == c.requestTime })
}

// openSampler grants markCount IDs to a sampler at conformance.SourcePortName.
func (c *collector) openSampler(selector flow.Selector, markCount uint32, marksPerSecond float64) {
	c.subscribe(&pb.Sampler{
		Port: conformance.SourcePortName, Selector: selector.Proto(), MarksPerSecond: marksPerSecond, Window: int64(time.Hour), Lease: int64(time.Hour),
		MarkLimit: proto.Uint32(markCount), GrantEpoch: c.status.GetEpoch(), Grants: []*pb.Range{{Count: markCount}}, IsFinalGrant: true,
	})
	c.receiveUntil(func() bool { return c.getSampler().GetState() != pb.SamplerState_sampler_installing })
}

func (c *collector) getSampler() *pb.SamplerStatus { return c.status.GetSamplers()[0] }

// fetch returns when a watermark has passed the packets that were sent before the call.
func (c *collector) fetch() { c.fetchAfter(&pb.Subscribe{}) }

// fetchAfter is fetch for a watermark that answers request.
func (c *collector) fetchAfter(request *pb.Subscribe) {
	c.sendRequest(request)
	minTime := c.status.GetReplyTime()
	requireSuccess(c, c.connection.Send(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: c.tag}}}))
	c.receiveUntil(func() bool {
		return c.watermark.GetTime() >= minTime && (c.gapCount > 0 || len(c.records) >= int(c.watermark.GetRecordCount()))
	})
}

// readCounter returns the watermark's reading of the flow counter of the records of kind.
func (c *collector) readCounter(kind pb.EventKind) (count uint64, found bool) {
	for _, reading := range c.watermark.GetFlowReadings() {
		if c.records[reading.GetSequence()].GetKind() == kind {
			return reading.GetPacketCount(), true
		}
	}
	return 0, false
}
