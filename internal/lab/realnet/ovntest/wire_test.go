package ovntest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// underlayMTU and guestMTU are the defaults of OVN on an IPv4 underlay.
	underlayMTU, guestMTU = 1500, 1442
	// maxJitter is three times the interval of a client, so it reorders many packets.
	maxJitter = 300 * time.Millisecond
	// A lossy link loses one in lossInterval of a flow's marked packets, and of its unmarked ones.
	lossInterval                     = 10
	geneveHeaderSize, markOptionSize = 8, 4 + mark.Size
)

// linkFault is what the link from hv1 to hv2 does to one flow.
type linkFault struct{ hasLoss, hasJitter, stripsMarks bool }

// connectHosts joins the eth0 of both hosts by a relay that sees single packets with final checksums, as a physical link does.
// The hosts send buffers with segmentation offload, and merge the packets that they receive.
func (c *cloud) connectHosts() {
	wire := switchtest.CreateNamespace(c)
	var taps [2]*os.File
	for index, host := range c.hosts {
		port, bridge, tap := fmt.Sprint("port", index), fmt.Sprint("bridge", index), fmt.Sprint("tap", index)
		var err error
		taps[index], err = openTAP(wire, tap)
		requireSuccess(c, err, host.ConnectWithOffloads("eth0", wire, port, underlayMTU),
			wire.RunIP("link add "+bridge+" up type bridge mcast_snooping 0", "link set "+port+" master "+bridge, "link set "+tap+" up master "+bridge))
		// A veth uses receive offload only if its peer has no segmentation offload.
		_, portError := wire.Run(nil, "ethtool", "--offload", port, "tso", "off")
		_, hostError := host.Run(nil, "ethtool", "--offload", "eth0", "gro", "on")
		// The timeout lets the packets of a burst meet in receive offload.
		_, timeoutError := host.Run(nil, "unshare", "--mount", "sh", "-ec", "mount -t sysfs sysfs /sys; echo 5000000 >/sys/class/net/eth0/gro_flush_timeout")
		requireSuccess(c, portError, hostError, timeoutError)
	}
	faults := map[uint16]linkFault{}
	for _, traced := range faultyLinkFlows {
		faults[traced.getSourcePort()] = traced.fault
	}
	go relayFrames(taps[0], taps[1], faults)
	go relayFrames(taps[1], taps[0], nil)
}

func openTAP(namespace *netns.Namespace, name string) (tap *os.File, err error) {
	return tap, namespace.Do(func() error {
		descriptor, openError := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		request, err := unix.NewIfreq(name)
		if err := errors.Join(openError, err); err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		tap = os.NewFile(uintptr(descriptor), name)
		return err
	})
}

// relayFrames copies frames until the machine stops. faults is indexed by the tenant's source port.
func relayFrames(source, target *os.File, faults map[uint16]linkFault) {
	type packetClass struct {
		sourcePort uint16
		isMarked   bool
	}
	packetCounts, random, buffer := map[packetClass]int{}, rand.New(rand.NewPCG(1, 1)), make([]byte, 2*underlayMTU)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		frame := slices.Clone(buffer[:size])
		sourcePort, isMarked := describeTunnelFrame(frame)
		fault, class := faults[sourcePort], packetClass{sourcePort, isMarked}
		if packetCounts[class]++; fault.hasLoss && packetCounts[class]%lossInterval == lossInterval/2 {
			continue
		}
		if fault.stripsMarks && isMarked {
			frame = stripMark(frame)
		}
		// A failed write is a loss, which the guests' counts show.
		write := func() { _, _ = target.Write(frame) }
		if fault.hasJitter {
			time.AfterFunc(time.Duration(random.Int64N(int64(maxJitter))), write)
		} else {
			write()
		}
	}
}

// describeTunnelFrame returns the source port 0 for any frame but one of Geneve on IPv4.
func describeTunnelFrame(frame []byte) (sourcePort uint16, isMarked bool) {
	const outerHeadersSize = packet.EthernetHeaderSize + 20 + 8
	var outer, inner packet.Frame
	if outer.Parse(frame) != nil || !outer.Flow.Source.Is4() || outer.Flow.DestinationPort != packet.GenevePort {
		return 0, false
	}
	headerSize := getGeneveSize(frame[outerHeadersSize:])
	if inner.Parse(frame[outerHeadersSize+headerSize:]) != nil {
		return 0, false
	}
	// OVN's own option is smaller than a mark.
	return inner.Flow.SourcePort, headerSize > geneveHeaderSize+markOptionSize
}

// getGeneveSize returns the size of the Geneve header with its options.
func getGeneveSize(header []byte) int { return geneveHeaderSize + 4*int(header[0]) }

// stripMark returns frame, a Geneve packet on IPv4, without its last option.
func stripMark(frame []byte) []byte {
	decoded := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Lazy)
	network, transport := decoded.NetworkLayer().(*layers.IPv4), decoded.Layer(layers.LayerTypeUDP).(*layers.UDP)
	headerSize := getGeneveSize(transport.Payload)
	payload := slices.Concat(transport.Payload[:headerSize-markOptionSize], transport.Payload[headerSize:])
	payload[0] -= markOptionSize / 4
	buffer := gopacket.NewSerializeBuffer()
	if err := errors.Join(transport.SetNetworkLayerForChecksum(network), gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true},
		decoded.LinkLayer().(*layers.Ethernet), network, transport, gopacket.Payload(payload))); err != nil {
		panic(fmt.Sprintf("encode the stripped frame %x: %v", frame, err))
	}
	return buffer.Bytes()
}
