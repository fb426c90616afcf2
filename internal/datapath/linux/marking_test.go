package linux_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func startTracedPair(t *testing.T) (hosts [2]*pairedHost, collectors [2]*collector) {
	t.Parallel()
	hosts = startPair(t)
	for _, h := range hosts {
		h.startAgent(t)
	}
	return hosts, [2]*collector{connectCollector(t, hosts[0].Dial), connectCollector(t, hosts[1].Dial)}
}

// readSettledConnection returns the state of connection when all that it has sent is acknowledged.
func readSettledConnection(t *testing.T, connection net.Conn) (info *unix.TCPInfo) {
	waitUntil(t, "the connection is idle", func() bool {
		var err error
		info, err = switchtest.ReadTCPInfo(connection)
		requireSuccess(t, err)
		return info.Unacked == 0 && info.Notsent_bytes == 0
	})
	return info
}

func TestBulkTCPIsCountedInSegmentsAndNoIDIsShared(t *testing.T) {
	const markCount = 40
	hosts, collectors := startTracedPair(t)
	client, server, tuple := connectGuests(t, hosts, flow.TCP)
	go func() { _, _ = io.Copy(io.Discard, server) }()
	send := func(size int) *unix.TCPInfo {
		_, err := client.Write(make([]byte, size))
		requireSuccess(t, err)
		return readSettledConnection(t, client)
	}
	claimed := tuple
	claimed.Network = conformance.Network
	collectors[1].claimFlow("peer", claimed)
	collectors[0].openSampler(tuple.Selector(), markCount, 200)
	// The first marked packet starts the counters.
	before := send(1)
	waitUntil(t, "all packets are marked", func() bool {
		send(1 << 20)
		send(1)
		collectors[0].subscribe()
		return collectors[0].getSampler().GetMarkedCount() == markCount
	})
	after := readSettledConnection(t, client)
	sentCount, resentCount := uint64(after.Segs_out-before.Segs_out)+1, uint64(after.Total_retrans-before.Total_retrans)
	for index, c := range collectors {
		c.fetch()
		for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
			recordCounts := map[mark.PacketID]int{}
			for _, logged := range c.records {
				if logged.GetKind() == kind && (!logged.GetMarkMissing() || logged.GetHasCompactMark()) && logged.Size <= 1500 {
					recordCounts[logged.PacketID]++
				}
			}
			if len(recordCounts) != markCount || slices.Max(slices.Collect(maps.Values(recordCounts))) != 1 || c.gapCount > 0 {
				t.Errorf("host %d has %d gaps and these %s records for each ID: %v; expected one for each of %d", index, c.gapCount, kind, recordCounts, markCount)
			}
			count, found := c.readCounter(kind)
			if !found || count > sentCount || count+resentCount < sentCount {
				t.Errorf("host %d counts %d for %s, expected the guest's %d segments, of which %d were resent", index, count, kind, sentCount, resentCount)
			}
		}
	}
}

func TestUDPBuffersAreCountedAsUnmarkable(t *testing.T) {
	const markCount, segmentCount, segmentSize = 10, 8, 1000
	hosts, collectors := startTracedPair(t)
	tuple := flow.Tuple{Protocol: flow.UDP, Source: guestAddresses[0], SourcePort: 4000, Destination: guestAddresses[1], DestinationPort: 5000}
	client, _ := dialAddresses(t, hosts, flow.UDP, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
	socket, err := client.(*net.UDPConn).SyscallConn()
	requireSuccess(t, err)
	requireSuccess(t, socket.Control(func(descriptor uintptr) {
		requireSuccess(t, unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT, segmentSize))
	}))
	collectors[0].openSampler(tuple.Selector(), markCount, 200)
	waitUntil(t, "all packets are marked", func() bool {
		for _, size := range []int{segmentCount * segmentSize, 1} {
			_, err := client.Write(make([]byte, size))
			requireSuccess(t, err)
		}
		collectors[0].subscribe()
		return collectors[0].getSampler().GetMarkedCount() == markCount
	})
	if matches := collectors[0].getSampler().GetSampleMatches(); 2*matches.GetUnmarkableCount() < matches.GetMatchedCount() {
		t.Errorf("the sample's matches are {%v}, expected that most of them are unmarkable", matches)
	}
	if sampler := collectors[0].getSampler(); sampler.GetCanProbe() || 2*sampler.GetDatapathUnmarkableCount() < sampler.GetSampleMatches().GetMatchedCount() {
		t.Errorf("the sampler is {%v}, expected no can_probe, and most matches in datapath_unmarkable_count", sampler)
	}
}

// A buffer of the guest's VXLAN interface has 4 full segments, each of which repeats the inner headers.
func TestOffloadedBufferOfAGuestsTunnelIsCountedInSegments(t *testing.T) {
	const segmentCount, bufferCount = 4, 5
	hosts, collectors := startTracedPair(t)
	for index, h := range hosts {
		requireSuccess(t, h.guest.RunIP(
			fmt.Sprintf("link add overlay address 02:00:00:00:09:0%d type vxlan id 1 remote %s dstport 8472 srcport 5000 5001 dev eth0", index+1, guestAddresses[1-index]),
			"link set overlay addrgenmode none", fmt.Sprintf("address add 192.168.9.%d/24 dev overlay", index+1), "link set overlay up",
			fmt.Sprintf("neighbor add 192.168.9.%d lladdr 02:00:00:00:09:0%[1]d dev overlay", 2-index)))
	}
	client, server := connectAddresses(t, hosts, flow.TCP, netip.MustParseAddrPort("192.168.9.1:4000"), netip.MustParseAddrPort("192.168.9.2:7000"))
	go func() { _, _ = io.Copy(io.Discard, server) }()
	send := func(size uint32) *unix.TCPInfo {
		_, err := client.Write(make([]byte, size))
		requireSuccess(t, err)
		return readSettledConnection(t, client)
	}
	// The handshake has ended once this is acknowledged.
	before := send(1)
	// The source port is a wildcard, because kernels differ in whether the range of srcport includes its end.
	tuple := flow.Tuple{Protocol: flow.UDP, Source: guestAddresses[0], Destination: guestAddresses[1], DestinationPort: 8472}
	collectors[0].openSampler(tuple.Selector(), 1, 10)
	// The marked packet starts the counters.
	after := send(1)
	for range bufferCount {
		after = send(segmentCount * before.Snd_mss)
	}
	sentCount, resentCount := uint64(after.Segs_out-before.Segs_out), uint64(after.Total_retrans-before.Total_retrans)
	for index, c := range collectors {
		// A counter that the agent learns of during a drain has its first reading in the next watermark.
		c.fetch()
		c.fetch()
		for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
			if count, found := c.readCounter(kind); !found || count > sentCount || count+resentCount < sentCount {
				t.Errorf("host %d counts %d for %s, expected the guest's %d segments, of which %d were resent", index, count, kind, sentCount, resentCount)
			}
		}
	}
}

func TestFragmentsShareTheMarkOfTheirDatagram(t *testing.T) {
	hosts, collectors := startTracedPair(t)
	client, server, tuple := connectGuests(t, hosts, flow.UDP)
	collectors[0].openSampler(tuple.Selector(), 1, 10)
	sent, received := bytes.Repeat([]byte("fragment"), 500), make([]byte, 5000)
	for range 2 {
		_, err := client.Write(sent)
		requireSuccess(t, err, server.SetReadDeadline(time.Now().Add(waitTimeout)))
		size, err := server.Read(received)
		if requireSuccess(t, err); !bytes.Equal(received[:size], sent) {
			t.Fatal("the datagram was altered")
		}
	}
	for index, c := range collectors {
		// A counter that the agent learns of during a drain has its first reading in the next watermark.
		c.fetch()
		c.fetch()
		ranges := map[[2]uint32]int{}
		for _, logged := range c.records {
			ranges[[2]uint32{logged.GetFragmentOffset(), logged.GetFragmentLength()}]++
		}
		count, _ := c.readCounter(pb.EventKind_arrive)
		if expected := map[[2]uint32]int{{0, 1480}: 2, {1480, 1480}: 2, {2960, 0}: 2}; !maps.Equal(ranges, expected) || c.gapCount > 0 || count != 2 {
			t.Errorf("host %d has %d gaps, the count %d and the records %v, expected the count 2 and %v", index, c.gapCount, count, ranges, expected)
		}
	}
}

func TestSamplersMatchPrefixesAndWildcardsTogether(t *testing.T) {
	hosts, _ := startTracedPair(t)
	client, _, tuple := connectGuests(t, hosts, flow.UDP)
	const packetCount = 20
	matchedCounts := map[*collector]uint64{}
	for _, test := range []struct {
		change        func(*flow.Selector)
		expectedCount uint64
	}{
		{func(*flow.Selector) {}, packetCount},
		{func(*flow.Selector) {}, packetCount},
		{func(s *flow.Selector) { s.SourcePort = 0 }, packetCount},
		{func(s *flow.Selector) { s.Destination, s.DestinationPort = netip.MustParsePrefix("10.0.0.0/30"), 0 }, packetCount},
		{func(s *flow.Selector) { s.Source = netip.MustParsePrefix("0.0.0.0/0") }, packetCount},
		{func(s *flow.Selector) { s.Destination = netip.MustParsePrefix("10.0.0.0/31") }, 0},
		{func(s *flow.Selector) { s.DestinationPort++ }, 0},
		{func(s *flow.Selector) { s.Protocol = flow.TCP }, 0},
		{func(s *flow.Selector) {
			s.Source, s.Destination = netip.MustParsePrefix("::/0"), netip.MustParsePrefix("::/0")
		}, 0},
	} {
		c, selector := connectCollector(t, hosts[0].Dial), tuple.Selector()
		c.tag = uint64(2 + len(matchedCounts))
		c.subscribe()
		test.change(&selector)
		c.openSampler(selector, 2, 0.01)
		matchedCounts[c] = test.expectedCount
	}
	for range packetCount {
		_, err := client.Write([]byte("payload"))
		requireSuccess(t, err)
	}
	for c, expectedCount := range matchedCounts {
		if c.fetch(); c.watermark.GetSamplers()[0].GetMatchedCount() != expectedCount || (len(c.records) > 0) != (expectedCount > 0) {
			t.Errorf("trace %d has %d records and the sampler {%v}, expected %d matches and a mark for any", c.tag, len(c.records), c.watermark.GetSamplers()[0], expectedCount)
		}
	}
}

func TestBridgeDeliversAndNamesItsRule(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.host.RunIP("link add br0 address 02:00:00:00:00:77 up type bridge", "link set vm1 address 02:00:00:00:00:71 master br0", "link set vm2 address 02:00:00:00:00:72 master br0"),
		f.host.ApplyRules(fmt.Sprintf(`table bridge lab { chain acl { type filter hook forward priority 0; udp dport %d drop comment "bridged"; }; }`, conformance.Denied)))
	f.startAgent(t)
	for route, expected := range map[conformance.Route]string{conformance.ToPort: "leave", conformance.Denied: "bridged"} {
		c := connectCollector(t, f.Dial)
		c.tag = uint64(route)
		c.subscribe()
		c.openSampler(route.GetFlow().Selector(), 1, 10)
		// A bridge does not forward a frame to its own source.
		frame := route.BuildFrame(0)
		copy(frame[6:], switchtest.PeerHardwareAddress)
		requireSuccess(t, f.SendFromPort(frame))
		c.fetch()
		if last := c.records[1]; len(c.records) != 2 || c.gapCount > 0 || cmp.Or(last.GetDrop().GetRuleId(), last.GetKind().String()) != expected {
			t.Errorf("there are %d gaps and the records %v, expected an arrival and %q", c.gapCount, c.records, expected)
		}
	}
}

func TestPausedAgentMarksAtMostOnePacketAndReportsAStall(t *testing.T) {
	hosts, collectors := startTracedPair(t)
	client, server, tuple := connectGuests(t, hosts, flow.UDP)
	collectors[0].openSampler(tuple.Selector(), 100, 100)
	requireSuccess(t, hosts[0].agent.Pause())
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		_, writeError := client.Write([]byte("payload"))
		deadlineError := server.SetReadDeadline(time.Now().Add(waitTimeout))
		_, readError := server.Read(make([]byte, 16))
		requireSuccess(t, errors.Join(writeError, deadlineError, readError))
	}
	requireSuccess(t, hosts[0].agent.SendSignal(syscall.SIGCONT))
	collectors[0].fetch()
	if sampler := collectors[0].watermark.GetSamplers()[0]; len(collectors[0].records) != 2 || len(sampler.GetStalls()) == 0 {
		t.Errorf("there are %d records and the sampler is {%v}, expected the 2 records of one mark, and a stall", len(collectors[0].records), sampler)
	}
}
