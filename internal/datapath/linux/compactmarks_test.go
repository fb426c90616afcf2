package linux_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// overlayConfig describes two hosts with a guest each, a bridge and a plain VXLAN interface, on a routed underlay with an MTU of 1,500.
type overlayConfig struct {
	// tunnelOptions are those of "ip link add type vxlan". The default is the standard port.
	tunnelOptions                  string
	hasIPv6Underlay, hasIPv6Guests bool
	// hasGateway puts a third host between them, which routes from one tunnel to another and translates the source address.
	hasGateway bool
	// dropsGroupPolicies makes the router drop each VXLAN packet that has one, as no unmarked packet does.
	dropsGroupPolicies bool
}

// overlay has the hosts in the order of the path.
type overlay struct {
	overlayConfig
	router     *netns.Namespace
	hosts      []*pairedHost
	collectors []*collector
	guestMTU   int
}

// formatUnderlayAddress returns address number 1, the host's, or 2, the router's, of the link of the host with index.
func (o *overlay) formatUnderlayAddress(index, number int) string {
	if o.hasIPv6Underlay {
		return fmt.Sprintf("2001:db8:%d::%d", index, number)
	}
	return fmt.Sprintf("198.18.%d.%d", index, number)
}

// getGuestAddress returns the address of the guest on side 0 or 1, or with isGateway that of its router.
func (o *overlay) getGuestAddress(side int, isGateway bool) netip.Addr {
	subnet, number := 0, 1+side
	if o.hasGateway {
		subnet = side
	}
	if isGateway {
		number = 9
	}
	if o.hasIPv6Guests {
		return netip.MustParseAddr(fmt.Sprintf("fd00:%d::%d", subnet, number))
	}
	return netip.AddrFrom4([4]byte{10, 0, byte(subnet), byte(number)})
}

func formatAddressCommand(address any, interfaceName string) string {
	if strings.Contains(fmt.Sprint(address), ":") {
		return fmt.Sprintf("address add %s/64 dev %s nodad", address, interfaceName)
	}
	return fmt.Sprintf("address add %s/24 dev %s", address, interfaceName)
}

func createForwardingNamespace(t testing.TB) *netns.Namespace {
	namespace := switchtest.CreateNamespace(t)
	requireSuccess(t, namespace.SetParameter("ipv4/ip_forward", "1"), namespace.SetParameter("ipv6/conf/all/forwarding", "1"), enableIPv6(namespace))
	return namespace
}

func enableIPv6(namespace *netns.Namespace) error {
	return cmp.Or(namespace.SetParameter("ipv6/conf/default/disable_ipv6", "0"), namespace.SetParameter("ipv6/conf/default/accept_dad", "0"))
}

func (o *overlay) formatTunnelCommand(name string, network, index, peerIndex int) string {
	return fmt.Sprintf("link add %s up type vxlan id %d local %s remote %s dev eth0 %s",
		name, network, o.formatUnderlayAddress(index, 1), o.formatUnderlayAddress(peerIndex, 1), cmp.Or(o.tunnelOptions, "dstport 4789"))
}

// addHost connects a host to the router. The router segments each buffer, as the wire of a physical NIC would.
func (o *overlay) addHost(t testing.TB) {
	index := len(o.hosts)
	h, uplink := &pairedHost{Host: &linuxhost.Host{Namespace: createForwardingNamespace(t), Directory: t.TempDir()}}, fmt.Sprint("uplink", index)
	requireSuccess(t, h.ConnectWithOffloads("eth0", o.router, uplink, 1500), o.router.RunIP(formatAddressCommand(o.formatUnderlayAddress(index, 2), uplink), "link set "+uplink+" gso_max_segs 1"),
		h.RunIP(formatAddressCommand(o.formatUnderlayAddress(index, 1), "eth0"), "route add default via "+o.formatUnderlayAddress(index, 2)))
	h.collector, o.hosts = switchtest.IssueCertificates(t, filepath.Join(h.Directory, "certificates")), append(o.hosts, h)
}

// buildOverlay starts no agent.
func buildOverlay(t testing.TB, config overlayConfig) *overlay {
	requireLinuxHost(t, "ping")
	o := &overlay{overlayConfig: config, router: createForwardingNamespace(t), guestMTU: 1450}
	if config.hasIPv6Underlay {
		o.guestMTU = 1430
	}
	for o.addHost(t); len(o.hosts) < 2 || (config.hasGateway && len(o.hosts) < 3); {
		o.addHost(t)
	}
	for side, h := range o.getEnds() {
		index, peerIndex := side*(len(o.hosts)-1), 1-side
		if config.hasGateway {
			peerIndex = 1
		}
		h.guest = createGuest(t)
		requireSuccess(t, enableIPv6(h.guest), h.ConnectWithOffloads("tap0", h.guest, "eth0", o.guestMTU),
			h.RunIP(o.formatTunnelCommand("vxlan0", o.getNetwork(index), index, peerIndex), "link add br0 up type bridge mcast_snooping 0", "link set vxlan0 master br0", "link set tap0 master br0"),
			h.guest.RunIP(formatAddressCommand(o.getGuestAddress(side, false), "eth0"), fmt.Sprint("route add default via ", o.getGuestAddress(side, true))))
		if name := fmt.Sprint("vxlan", side); config.hasGateway {
			requireSuccess(t, o.hosts[1].RunIP(o.formatTunnelCommand(name, o.getNetwork(index), 1, index), formatAddressCommand(o.getGuestAddress(side, true), name)))
		}
	}
	if config.hasGateway {
		requireSuccess(t, o.hosts[1].ApplyRules("table inet lab { chain translate { type nat hook postrouting priority 100; oifname vxlan1 masquerade; }; }"))
	}
	if config.dropsGroupPolicies {
		_, err := o.router.Run(nil, "nft", "table ip lab { chain groups { type filter hook forward priority 0; udp dport 4789 @th,64,32 != 0x08000000 drop; }; }")
		requireSuccess(t, err)
	}
	waitUntil(t, "the guests reach each other", func() bool {
		_, err := o.hosts[0].guest.Run(nil, "ping", "-c", "1", "-W", "1", o.getGuestAddress(1, false).String())
		return err == nil
	})
	o.writeAgentFiles(t)
	return o
}

func (o *overlay) getEnds() [2]*pairedHost {
	return [2]*pairedHost{o.hosts[0], o.hosts[len(o.hosts)-1]}
}

// getNetwork returns that of the port of the host with index, or that from which the gateway receives.
func (o *overlay) getNetwork(index int) int { return conformance.Network + index/2 }

// writeAgentFiles makes all hosts peers of each other.
func (o *overlay) writeAgentFiles(t testing.TB) {
	for index, h := range o.hosts {
		var peers strings.Builder
		for other := range o.hosts {
			if other != index {
				fmt.Fprintf(&peers, "%s hv%d\n", o.formatUnderlayAddress(other, 1), other)
			}
		}
		peersPath, portsPath := filepath.Join(h.Directory, "overlay-peers"), filepath.Join(h.Directory, "overlay-ports")
		requireSuccess(t, os.WriteFile(peersPath, []byte(peers.String()), 0o600), os.WriteFile(portsPath, fmt.Appendln(nil, "tap0", conformance.SourcePortName, o.getNetwork(index)), 0o600))
		h.peer, h.agentFlags = netip.MustParseAddr(o.formatUnderlayAddress(index, 2)), []string{"--peers-file", peersPath, "--ports-file", portsPath}
	}
}

// startAgents also connects a collector to each. lastFlags are for the agent of the last host.
func (o *overlay) startAgents(t testing.TB, lastFlags ...string) {
	for _, h := range o.hosts[:len(o.hosts)-1] {
		h.startAgent(t)
	}
	o.getEnds()[1].startAgent(t, lastFlags...)
	for _, h := range o.hosts {
		o.collectors = append(o.collectors, connectCollector(t, h.Dial))
	}
}

func startOverlay(t *testing.T, config overlayConfig) *overlay {
	t.Parallel()
	o := buildOverlay(t, config)
	o.startAgents(t)
	return o
}

// claimFlow makes the trace log the packets of tuple that arrive from peer with a compact mark.
func (c *collector) claimFlow(peer string, tuple flow.Tuple) {
	claim := &pb.Claim{ClaimId: 1, Peer: peer, Flow: &pb.NetworkFlow{Network: tuple.Network, Flow: tuple.Selector().Proto()}, Since: c.status.GetReplyTime(), HopIndex: 1}
	c.sendRequest(&pb.Subscribe{Claims: []*pb.Claim{claim}, ClaimEpoch: c.status.GetEpoch()})
	c.receiveUntil(func() bool { return len(c.status.GetClaims()) > 0 })
}

func (o *overlay) getFlow(protocol flow.Protocol) flow.Tuple {
	return flow.Tuple{Protocol: protocol, Source: o.getGuestAddress(0, false), SourcePort: 4000, Destination: o.getGuestAddress(1, false), DestinationPort: 5000}
}

// traceFlow connects the guests, and grants markCount marks to that flow.
func (o *overlay) traceFlow(t testing.TB, protocol flow.Protocol, markCount uint32) (client, server net.Conn) {
	tuple := o.getFlow(protocol)
	client, server = connectAddresses(t, o.getEnds(), protocol, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
	for index, c := range o.collectors[1:] {
		claimed := tuple
		if claimed.Network = uint32(o.getNetwork(1 + index)); index > 0 {
			claimed.Source = o.getGuestAddress(1, true)
		}
		c.claimFlow(fmt.Sprint("hv", index), claimed)
	}
	o.collectors[0].openSampler(tuple.Selector(), markCount, 200)
	return client, server
}

// sendUntilMarked calls send until the sampler has used its markCount marks, and fetches the records.
func (o *overlay) sendUntilMarked(t testing.TB, markCount uint32, send func()) {
	waitUntil(t, "all packets are marked", func() bool {
		send()
		o.collectors[0].subscribe()
		return o.collectors[0].getSampler().GetMarkedCount() == markCount
	})
	for _, c := range o.collectors {
		c.fetch()
	}
}

// transferData returns when server has read what client has written.
func transferData(t testing.TB, client, server net.Conn, sent []byte) {
	written := make(chan error, 1)
	go func() {
		_, err := client.Write(sent)
		written <- err
	}()
	receiveData(t, server, sent)
	requireSuccess(t, <-written)
}

func receiveData(t testing.TB, server net.Conn, sent []byte) {
	received := make([]byte, len(sent))
	requireSuccess(t, server.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err := io.ReadFull(server, received)
	if requireSuccess(t, err); !bytes.Equal(received, sent) {
		t.Fatal("the data was altered")
	}
}

// newDatagramSender returns a function that transfers a datagram of the guests' MTU, which differs from the earlier ones.
func (o *overlay) newDatagramSender(t testing.TB, client, server net.Conn) func() {
	payload := make([]byte, o.guestMTU-map[bool]int{false: 28, true: 48}[o.hasIPv6Guests])
	return func() {
		binary.BigEndian.PutUint32(payload, binary.BigEndian.Uint32(payload)+1)
		transferData(t, client, server, payload)
	}
}

// countMatchingRecords returns the number of records of kind for which isCounted holds.
func (c *collector) countMatchingRecords(kind pb.EventKind, isCounted func(record) bool) (count int) {
	for _, logged := range c.records {
		if logged.GetKind() == kind && isCounted(logged) {
			count++
		}
	}
	return count
}

// expectFollowedPackets checks that each of markCount packets has an arrive and a leave at each host, with equal fingerprints at
// the ends of each link and the same flow count everywhere.
func (o *overlay) expectFollowedPackets(t *testing.T, markCount int) {
	t.Helper()
	sentCounts := map[uint32]uint64{}
	for index, c := range o.collectors {
		arrivalCounts := map[uint32]uint64{}
		arrivalCount := c.countMatchingRecords(pb.EventKind_arrive, func(logged record) bool {
			sentCount, wasSent := sentCounts[logged.Fingerprint]
			arrivalCounts[uint32(logged.PacketID)] = logged.FlowCount
			return index == 0 || (wasSent && logged.FlowCount-o.getFirstCount(c, pb.EventKind_arrive) == sentCount)
		})
		clear(sentCounts)
		leaveCount := c.countMatchingRecords(pb.EventKind_leave, func(logged record) bool {
			count := logged.FlowCount - o.getFirstCount(c, pb.EventKind_leave)
			sentCounts[logged.Fingerprint] = count
			return logged.GetHasCompactMark() == (index < len(o.hosts)-1) && int(logged.Size) <= o.guestMTU && count == arrivalCounts[uint32(logged.PacketID)]-o.getFirstCount(c, pb.EventKind_arrive)
		})
		if arrivalCount != markCount || leaveCount != markCount || len(c.records) != 2*markCount || c.gapCount > 0 {
			t.Errorf("host %d has %d gaps and %d records, of which %d arrivals and %d leaves fit; expected no gap and %d of each: %v", index, c.gapCount, len(c.records), arrivalCount, leaveCount, markCount, c.records)
		}
	}
}

// getFirstCount returns the least flow count among the records of kind.
func (o *overlay) getFirstCount(c *collector, kind pb.EventKind) (first uint64) {
	c.countMatchingRecords(kind, func(logged record) bool {
		first = min(cmp.Or(first, logged.FlowCount), logged.FlowCount)
		return false
	})
	return first
}

func TestCompactMarkFollowsFullSizeDatagrams(t *testing.T) {
	for name, config := range map[string]overlayConfig{
		"IPv6 on IPv4, port 8472": {tunnelOptions: "dstport 8472", hasIPv6Guests: true},
		// This driver copies skb->mark to the header and back.
		"group policy":          {tunnelOptions: "dstport 4789 gbp", dropsGroupPolicies: true},
		"IPv4 on IPv6, TTL 255": {tunnelOptions: "dstport 4789 ttl 255", hasIPv6Underlay: true},
	} {
		t.Run(name, func(t *testing.T) {
			const markCount = 20
			o := startOverlay(t, config)
			client, server := o.traceFlow(t, flow.UDP, markCount)
			o.sendUntilMarked(t, markCount, o.newDatagramSender(t, client, server))
			o.expectFollowedPackets(t, markCount)
		})
	}
}

func TestCompactMarkFollowsOneSegmentOfEachBuffer(t *testing.T) {
	for name, config := range map[string]overlayConfig{
		"IPv4 through a NAT": {hasGateway: true},
		"IPv6 on IPv6":       {hasIPv6Underlay: true, hasIPv6Guests: true},
	} {
		t.Run(name, func(t *testing.T) {
			const markCount = 40
			o := startOverlay(t, config)
			client, server := o.traceFlow(t, flow.TCP, markCount)
			// The first marked packet starts the counters. The kernel may reorder the buffers of a larger write.
			transferData(t, client, server, []byte{0})
			o.sendUntilMarked(t, markCount, func() {
				transferData(t, client, server, make([]byte, 8*o.guestMTU))
				readSettledConnection(t, client)
			})
			o.expectFollowedPackets(t, markCount)
			if count := o.collectors[0].getSampler().GetDatapathUnmarkableCount(); count > 0 {
				t.Errorf("%d packets were unmarkable, expected 0", count)
			}
		})
	}
}

func TestShaperThatSegmentsABufferDropsTheMarkedSegment(t *testing.T) {
	for name, byteLimit := range map[string]int{"some segments fit": 3100, "no segment fits": 1000} {
		// No timer sends a packet, because the rate is so high that the shaper only segments and drops. See also TestShapersThatQueue.
		shaper := fmt.Sprint("rate 400gbit burst 1600 limit ", byteLimit)
		t.Run(name+" at the port", func(t *testing.T) { checkShaperOutcomes(t, 1, "tap0", shaper, (*overlay).sendFirstWindow) })
		t.Run(name+" at the underlay", func(t *testing.T) { checkShaperOutcomes(t, 0, "eth0", shaper, (*overlay).sendFirstWindow) })
	}
}

// checkShaperOutcomes requires an outcome for each marked segment at a tbf with the parameters shaper.
func checkShaperOutcomes(t *testing.T, hostIndex int, interfaceName, shaper string, sendWindow func(*overlay, testing.TB, net.Listener)) {
	const markCount = 200
	o := startOverlay(t, overlayConfig{})
	runCommands(t, o.hosts[hostIndex].Namespace, fmt.Sprint("tc qdisc add dev ", interfaceName, " root tbf ", shaper))
	tuple := o.getFlow(flow.TCP)
	tuple.SourcePort = 0
	o.collectors[0].openSampler(tuple.Selector(), markCount, 200)
	tuple.Network = conformance.Network
	o.collectors[1].claimFlow("hv0", tuple)
	// A listener for each connection could not bind, because a child of a parallel test holds the previous one until its exec.
	var listener net.Listener
	requireSuccess(t, o.hosts[1].guest.Do(func() (err error) {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort).String())
		return err
	}))
	defer listener.Close()
	// Each new connection starts with a window that overflows the shaper.
	o.sendUntilMarked(t, markCount, func() { sendWindow(o, t, listener) })
	c := o.collectors[hostIndex]
	dropCount := c.countMatchingRecords(pb.EventKind_error, func(logged record) bool { return logged.GetDrop().GetReason() == pb.DropReason_queue_full })
	if leaveCount := c.countRecords(pb.EventKind_leave); dropCount == 0 || dropCount+leaveCount != markCount || c.gapCount > 0 {
		t.Errorf("the host has %d gaps, %d leaves and %d drops for a full queue, expected no gap, and some drops among %d outcomes", c.gapCount, leaveCount, dropCount, markCount)
	}
}

// sendFirstWindow writes the initial congestion window of a new connection to listener, and resets it before a retransmission timeout.
func (o *overlay) sendFirstWindow(t testing.TB, listener net.Listener) {
	client, err := o.hosts[0].guest.DialTCP(listener.Addr().String())
	requireSuccess(t, err)
	server, err := listener.Accept()
	requireSuccess(t, err)
	requireSuccess(t, client.(*net.TCPConn).SetLinger(0), server.(*net.TCPConn).SetLinger(0))
	_, err = client.Write(make([]byte, 9*o.guestMTU))
	requireSuccess(t, err, client.Close(), server.Close())
}

// Without an identification, IPv6 datagrams with one payload have one fingerprint.
func TestEqualPacketsTakeTheCompactMarkOfOneTrace(t *testing.T) {
	const markCount = 3
	o := startOverlay(t, overlayConfig{hasIPv6Guests: true})
	client, server := o.traceFlow(t, flow.UDP, markCount)
	sendEqual := func() { transferData(t, client, server, []byte("equal")) }
	o.sendUntilMarked(t, markCount, sendEqual)
	if count := o.collectors[0].countMatchingRecords(pb.EventKind_leave, record.GetHasCompactMark); count != markCount {
		t.Errorf("%d equal packets left with the compact mark, expected %d", count, markCount)
	}

	other := connectCollectorWithTag(t, o.hosts[0].Dial, 2)
	other.openSampler(o.getFlow(flow.UDP).Selector(), 1, 200)
	waitUntil(t, "the other trace has passed over an equal packet", func() bool {
		sendEqual()
		other.subscribe()
		return other.getSampler().GetDatapathUnmarkableCount() > 0
	})
	transferData(t, client, server, []byte("different"))
	if other.fetch(); len(other.records) != 2 || !other.records[1].GetHasCompactMark() || other.records[1].Fingerprint == o.collectors[0].records[1].Fingerprint {
		t.Errorf("the other trace has the records %v, expected those of the different packet", other.records)
	}
}

func TestTunnelThatInheritsItsTTLCarriesNoCompactMark(t *testing.T) {
	o := startOverlay(t, overlayConfig{tunnelOptions: "dstport 4789 ttl inherit"})
	requireSuccess(t, o.hosts[0].guest.SetParameter("ipv4/ip_default_ttl", "192"))
	client, server := o.traceFlow(t, flow.UDP, 3)
	o.sendUntilMarked(t, 3, o.newDatagramSender(t, client, server))
	missingCount := o.collectors[0].countMatchingRecords(pb.EventKind_leave, func(logged record) bool { return logged.GetMarkMissing() && !logged.GetHasCompactMark() })
	if receiver := o.collectors[1]; missingCount != 3 || len(receiver.records)+receiver.gapCount > 0 {
		t.Errorf("%d packets left without a mark, and the receiver has %d gaps and the records %v; expected 3 and nothing", missingCount, receiver.gapCount, receiver.records)
	}
}

// The receiver's silence about these packets must not prove that the link has lost them.
func TestUnfollowedCompactMarkIsAGap(t *testing.T) {
	for name, changeReceiver := range map[string]func(*pairedHost) (flags []string, err error){
		"from an address that is no peer": func(*pairedHost) ([]string, error) { return []string{"--peers-file", os.DevNull}, nil },
		"by an omitted interface": func(h *pairedHost) ([]string, error) {
			return nil, h.RunIP("link set eth0 name omitted", "link add eth0 up type veth peer name unused")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := buildOverlay(t, overlayConfig{})
			flags, err := changeReceiver(o.hosts[1])
			requireSuccess(t, err)
			o.startAgents(t, flags...)
			client, server := o.traceFlow(t, flow.UDP, 1)
			o.sendUntilMarked(t, 1, o.newDatagramSender(t, client, server))
			if receiver := o.collectors[1]; receiver.gapCount == 0 || len(receiver.records) > 0 {
				t.Errorf("the receiver has %d gaps and the records %v, expected only a gap", receiver.gapCount, receiver.records)
			}
		})
	}
}

// addFalseMarks makes the router give each packet for the second host a TTL in the range of the compact mark.
func (o *overlay) addFalseMarks(t testing.TB) {
	_, err := o.router.Run(strings.NewReader("table ip lab { chain raise { type filter hook postrouting priority 0; oifname uplink1 ip ttl set 180; }; }"), "nft", "--file", "-")
	requireSuccess(t, err)
}

func TestUnclaimedCompactMarksAreCountedAsUnmarked(t *testing.T) {
	const packetCount = 5000
	for name, isPaused := range map[string]bool{"running agent": false, "paused agent that loses events": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// IPv6 datagrams with one payload have one fingerprint.
			o := buildOverlay(t, overlayConfig{hasIPv6Guests: true})
			o.addFalseMarks(t)
			o.startAgents(t, "--ring-kib=256")
			tuple, sender, receiver := o.getFlow(flow.UDP), o.collectors[0], o.collectors[1]
			client, server := connectAddresses(t, o.getEnds(), flow.UDP, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
			sendEqual := func() { transferData(t, client, server, []byte("equal")) }
			sender.openSampler(tuple.Selector(), 1, 200)
			o.sendUntilMarked(t, 1, sendEqual)
			tuple.Network = conformance.Network
			request := &pb.Subscribe{Counters: []*pb.Counter{{Peer: "hv0", Flows: []*pb.NetworkFlow{tuple.Proto()}}}}
			// askReceiver returns the counts of the packets since startTime.
			askReceiver := func(startTime int64) (*pb.CounterReading, *pb.FingerprintAnswer) {
				receiver.subscribe()
				request.FingerprintQueries = []*pb.FingerprintQuery{{
					QueryId: uint64(receiver.requestTime), Peer: "hv0", Flow: tuple.Proto(), Fingerprint: sender.records[1].Fingerprint, Start: startTime, End: receiver.status.GetReplyTime(),
					IncludesCompact: true,
				}}
				receiver.fetchAfter(request)
				return receiver.watermark.GetCounters()[0], receiver.watermark.GetFingerprintAnswers()[0]
			}
			receiver.sendRequest(request)
			var startTime int64
			waitUntil(t, "the counter and the ring have started", func() bool {
				if receiver.fetch(); len(receiver.watermark.GetCounters()) == 0 {
					return false
				}
				startTime = receiver.status.GetReplyTime()
				_, answer := askReceiver(startTime)
				return answer.CompleteSince != nil && answer.GetCompleteSince() <= startTime
			})

			if isPaused {
				requireSuccess(t, o.hosts[1].agent.Pause())
			}
			for range packetCount {
				sendEqual()
			}
			requireSuccess(t, o.hosts[1].agent.SendSignal(unix.SIGCONT))
			if reading, answer := askReceiver(startTime); reading.GetPacketCount() != packetCount || answer.GetPacketCount() != packetCount {
				t.Errorf("the counter reads {%v} and the ring answers {%v}, expected %d packets in both", reading, answer, packetCount)
			}
		})
	}
}

func TestCompactMarksBeyondAPeersRateAreAGap(t *testing.T) {
	t.Parallel()
	o := buildOverlay(t, overlayConfig{})
	o.addFalseMarks(t)
	o.startAgents(t, "--metrics-address=127.0.0.1:7482")
	client, server := connectAddresses(t, o.getEnds(), flow.TCP, netip.AddrPortFrom(o.getGuestAddress(0, false), 4000), netip.AddrPortFrom(o.getGuestAddress(1, false), 5000))
	receiver := &fixture{host: o.hosts[1].Host}
	waitUntil(t, "a compact mark is not followed", func() bool {
		transferData(t, client, server, make([]byte, 4<<20))
		return !strings.Contains(receiver.readMetrics(t), "unfollowed_compact_marks_total 0\n")
	})
	if o.collectors[1].fetch(); o.collectors[1].gapCount == 0 {
		t.Error("the receiver has no gap")
	}
}

func TestCopiesThatVXLANFloodsAreRecordedAsFlooded(t *testing.T) {
	t.Parallel()
	o := buildOverlay(t, overlayConfig{tunnelOptions: "dstport 4789 nolearning"})
	_, err := o.hosts[0].Run(nil, strings.Fields("bridge fdb append 00:00:00:00:00:00 dev vxlan0 dst "+o.formatUnderlayAddress(0, 2))...)
	requireSuccess(t, err)
	o.startAgents(t)
	client, server := o.traceFlow(t, flow.UDP, 1)
	o.sendUntilMarked(t, 1, o.newDatagramSender(t, client, server))
	if count := o.collectors[0].countMatchingRecords(pb.EventKind_leave, func(logged record) bool { return logged.GetIsFlooded() }); count != 2 {
		t.Errorf("the records are %v, expected 2 flooded leaves", o.collectors[0].records)
	}
}

// The gateway's connection tracking reassembles the datagram, which keeps the slot of one fragment.
func TestFragmentsWithCompactMarksAreNeverSilentlyLost(t *testing.T) {
	const fragmentCount = 3
	o := startOverlay(t, overlayConfig{hasGateway: true})
	tuple := o.getFlow(flow.UDP)
	client, unused := o.traceFlow(t, flow.UDP, 1)
	// The server sees the translated source address.
	var server net.Conn
	requireSuccess(t, unused.Close(), o.hosts[2].guest.Do(func() (err error) {
		server, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort)))
		return err
	}))
	defer server.Close()
	o.sendUntilMarked(t, 1, func() { transferData(t, client, server, make([]byte, 2*o.guestMTU+100)) })
	for index, c := range o.collectors {
		hasLeave := map[mark.PacketID]bool{}
		leaveCount := c.countMatchingRecords(pb.EventKind_leave, func(logged record) bool {
			hasLeave[logged.PacketID] = true
			return true
		})
		silentCount := c.countMatchingRecords(pb.EventKind_arrive, func(logged record) bool { return !hasLeave[logged.PacketID] })
		if c.countRecords(pb.EventKind_arrive) != fragmentCount || leaveCount != fragmentCount || (silentCount > 0) != (c.gapCount > 0) {
			t.Errorf("host %d has %d gaps and the records %v, expected %d arrivals and leaves, and a gap only for a visit without a leave", index, c.gapCount, c.records, fragmentCount)
		}
	}
}
