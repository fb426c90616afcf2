package linux_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func runCommands(t testing.TB, namespace *netns.Namespace, commands ...string) {
	t.Helper()
	for _, command := range commands {
		_, err := namespace.Run(nil, strings.Fields(command)...)
		requireSuccess(t, err)
	}
}

// readQueue returns the length and the drops of the root qdisc of an interface of the first host.
func (o *overlay) readQueue(t testing.TB, interfaceName string) (length, dropCount int) {
	output, err := o.hosts[0].Run(nil, strings.Fields("tc -json -statistics qdisc show root dev "+interfaceName)...)
	var qdiscs []struct{ Qlen, Drops int }
	requireSuccess(t, err, json.Unmarshal([]byte(output), &qdiscs))
	return qdiscs[0].Qlen, qdiscs[0].Drops
}

// sendDatagrams sends count datagrams from the first host to its router. Each has a socket, and so a send buffer, of its own.
func (o *overlay) sendDatagrams(t testing.TB, count int) {
	const discardPort, payloadSize = 9, 1400
	requireSuccess(t, o.hosts[0].Do(func() error {
		for range count {
			socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(o.hosts[0].peer, discardPort)))
			if err != nil {
				return err
			}
			_, err = socket.Write(make([]byte, payloadSize))
			if err = errors.Join(err, socket.Close()); err != nil {
				return err
			}
		}
		return nil
	}))
}

func (o *overlay) fillQueue(t testing.TB, interfaceName string, length int) {
	waitUntil(t, "the queue is filled", func() bool {
		actualLength, _ := o.readQueue(t, interfaceName)
		o.sendDatagrams(t, length-actualLength)
		return actualLength >= length
	})
}

// stopBackgroundTraffic prevents the messages of IPv6, ARP probes and retransmissions, which would take entries of the queue.
func (o *overlay) stopBackgroundTraffic(t testing.TB) {
	for _, namespace := range []*netns.Namespace{o.router, o.hosts[0].Namespace, o.hosts[0].guest, o.hosts[1].Namespace, o.hosts[1].guest} {
		requireSuccess(t, namespace.SetParameter("ipv6/conf/all/disable_ipv6", "1"), namespace.Do(func() error {
			neighbors, err := netlink.NeighList(0, netlink.FAMILY_V4)
			for _, neighbor := range neighbors {
				neighbor.State = netlink.NUD_PERMANENT
				err = errors.Join(err, netlink.NeighSet(&neighbor))
			}
			return err
		}))
	}
	requireSuccess(t, o.hosts[0].guest.RunIP(fmt.Sprintf("route add %s dev eth0 rto_min 100s", o.getGuestAddress(1, false))))
}

// The tests write bufferSegmentCount segments to a qdisc of queueLimit entries. A buffer has at most half of the initial congestion window.
const bufferSegmentCount, queueLimit = 5, 1000

// runQueueTests runs test with a short queue and with one that the segments would overflow.
func runQueueTests(t *testing.T, test func(t *testing.T, o *overlay, length int)) {
	for name, length := range map[string]int{"short queue": queueLimit / 10, "nearly full queue": queueLimit - bufferSegmentCount/2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := buildOverlay(t, overlayConfig{})
			o.stopBackgroundTraffic(t)
			test(t, o, length)
		})
	}
}

// writeBuffer writes one buffer to client once the qdisc of interfaceName has length entries, and returns its data. The agent is
// paused meanwhile, so that no refresh sees the queue.
func (o *overlay) writeBuffer(t *testing.T, client net.Conn, interfaceName string, length int) (sent []byte) {
	const maxHeaderSize = 60
	requireSuccess(t, o.hosts[0].agent.Pause())
	defer func() { requireSuccess(t, o.hosts[0].agent.SendSignal(unix.SIGCONT)) }()
	o.fillQueue(t, interfaceName, length)
	previousLength, _ := o.readQueue(t, interfaceName)
	sent = make([]byte, bufferSegmentCount*(o.guestMTU-maxHeaderSize))
	_, err := client.Write(sent)
	requireSuccess(t, err)
	length, dropCount := o.readQueue(t, interfaceName)
	if dropCount > 0 || length == previousLength || length-previousLength >= bufferSegmentCount {
		t.Errorf("the queue grew from %d to %d entries and dropped %d, expected no drop, and whole buffers", previousLength, length, dropCount)
	}
	return sent
}

func TestMarkedBufferTakesOneEntryOfAQueue(t *testing.T) {
	runQueueTests(t, func(t *testing.T, o *overlay, length int) {
		sender := o.hosts[0]
		// The shaper sends nothing after its first burst.
		runCommands(t, sender.Namespace, "tc qdisc add dev eth0 root handle 1: tbf rate 800bit burst 20000 limit 1", fmt.Sprint("tc qdisc add dev eth0 parent 1: pfifo limit ", queueLimit))
		o.startAgents(t)
		client, server := o.traceFlow(t, flow.TCP, 1)
		sent := o.writeBuffer(t, client, "eth0", length)
		runCommands(t, sender.Namespace, fmt.Sprint("tc qdisc change dev eth0 root handle 1: tbf rate 10gbit burst 10000000 limit ", queueLimit), "ping -c 1 "+sender.peer.String())
		receiveData(t, server, sent)
		c := o.collectors[0]
		c.fetch()
		if c.countMatchingRecords(pb.EventKind_leave, record.GetHasCompactMark) != 1 {
			t.Errorf("the records are %v, expected one leave with has_compact_mark", c.records)
		}
	})
}

// pfifo_fast fills only before a driver that stops its queue, as that of a TAP does.
func TestMarkedBufferTakesOneEntryOfALocklessQueue(t *testing.T) {
	runQueueTests(t, func(t *testing.T, o *overlay, length int) {
		sender, tuple := o.hosts[0], o.getFlow(flow.TCP)
		const backpressureFlag = 0x80 // IFF_BACKPRESSURE
		tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "stalled"}, Mode: netlink.TUNTAP_MODE_TAP, Flags: backpressureFlag, Queues: 1, NonPersist: true}
		requireSuccess(t, sender.Do(func() error { return netlink.LinkAdd(tap) }))
		defer tap.Fds[0].Close()
		runCommands(t, sender.Namespace, fmt.Sprint("ip link set stalled up arp off txqueuelen ", queueLimit), "tc qdisc replace dev stalled root pfifo_fast")
		sender.agentFlags = append(sender.agentFlags, "--underlay-interface=stalled")
		o.startAgents(t)
		client, _ := dialAddresses(t, o.getEnds(), flow.TCP, netip.AddrPortFrom(tuple.Source, tuple.SourcePort), netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort))
		o.collectors[0].openSampler(tuple.Selector(), 1, 200)
		requireSuccess(t, sender.RunIP(fmt.Sprintf("route add %s dev stalled", sender.peer), fmt.Sprintf("route add %s dev stalled", o.formatUnderlayAddress(1, 1)), "link set vxlan0 type vxlan dev stalled"))
		o.sendDatagrams(t, queueLimit+1)
		if actualLength, _ := o.readQueue(t, "stalled"); actualLength == 0 {
			t.Skip("the TAP driver of this kernel drops packets instead of stopping its queue")
		}
		o.writeBuffer(t, client, "stalled", length)
	})
}

// retainPrograms keeps the programs of an interface of h attached until the test ends, also if its agent exits.
func retainPrograms(t *testing.T, h *pairedHost, interfaceName string, attachType ebpf.AttachType) {
	requireSuccess(t, h.Do(func() error {
		device, err := net.InterfaceByName(interfaceName)
		if err != nil {
			return err
		}
		attached, err := link.QueryPrograms(link.QueryOptions{Target: device.Index, Attach: attachType})
		if err != nil || len(attached.Programs) == 0 {
			return errors.Join(err, errors.New(interfaceName+" has no tcx program"))
		}
		linkID, _ := attached.Programs[0].LinkID()
		retained, err := link.NewFromID(linkID)
		if err == nil {
			t.Cleanup(func() { _ = retained.Close() })
		}
		return err
	}))
}

// The kernel detaches the programs of a killed agent one by one, and waits for an RCU grace period after each.
func TestBufferThatIsMarkedWhileTheAgentIsKilledIsNotLost(t *testing.T) {
	o := startOverlay(t, overlayConfig{})
	sender := o.hosts[0]
	client, server := o.traceFlow(t, flow.TCP, 1)
	retainPrograms(t, sender, "tap0", ebpf.AttachTCXIngress)
	retainPrograms(t, sender, "eth0", ebpf.AttachTCXEgress)
	sender.agent.Kill()
	transferData(t, client, server, make([]byte, 4*o.guestMTU))
	if o.collectors[1].fetch(); o.collectors[1].countRecords(pb.EventKind_arrive) != 1 {
		t.Errorf("the receiver has the records %v, expected the arrival of the marked segment", o.collectors[1].records)
	}
}

func TestReceiverFollowsOnlyTheMarkedSegmentOfABuffer(t *testing.T) {
	for name, isMerged := range map[string]bool{"single segments": false, "receive offload": true} {
		t.Run(name, func(t *testing.T) {
			const markCount = 40
			t.Parallel()
			o := buildOverlay(t, overlayConfig{})
			if isMerged {
				requireSuccess(t, o.router.RunIP("link set uplink1 gso_max_segs 65535"))
			}
			o.startAgents(t)
			client, server := o.traceFlow(t, flow.TCP, markCount)
			transferData(t, client, server, []byte{0})
			o.sendUntilMarked(t, markCount, func() {
				transferData(t, client, server, make([]byte, 8*o.guestMTU))
				readSettledConnection(t, client)
			})
			o.expectFollowedPackets(t, markCount)
		})
	}
}
