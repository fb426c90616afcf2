package realnet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/mark"
)

// captureFlushDelay exceeds the second for which the kernel may hold packets back from tcpdump.
const captureFlushDelay = 2500 * time.Millisecond

// capture is a tcpdump process.
type capture struct {
	process       *netns.Process
	path, logPath string
}

// packetKey identifies a tenant's packet at every hop. It covers all that address translation must not change.
type packetKey struct {
	network        uint32
	isReply        bool
	identification uint32
	size           int
	protocol       flow.Protocol
	// contentHash covers the payload, and TCP's sequence numbers or ICMP's sequence number.
	contentHash uint32
}

// sighting is one captured packet.
type sighting struct {
	// echoID is the identifier of a ping, or 0.
	echoID uint16
	time   ledger.Time
	// carried has the tag 0 unless the packet had a valid mark.
	carried mark.Mark
	// hasTrailer is set if the frame has bytes after the IP packet.
	hasTrailer bool
	// tuple has no network.
	tuple flow.Tuple
}

func (s sighting) isForNATAddress() bool { return s.tuple.Destination == natAddress }

// sightings are the packets that crossed one interface.
type sightings struct{ received, sent map[packetKey]sighting }

func (n *Network) startCapture(ctx context.Context, namespace *netns.Namespace, device, name string) (c *capture, err error) {
	c = &capture{path: filepath.Join(n.config.Directory, name+".pcap"), logPath: n.getLogPath(name + ".tcpdump")}
	c.process, err = n.startAndAwaitText(ctx, namespace, name+".tcpdump", "listening on",
		"tcpdump", "--interface", device, "--relinquish-privileges=root", "--buffer-size=8192", "--nano", "-w", c.path, "ip")
	return c, err
}

// stop returns an error unless the capture is complete.
func (c *capture) stop() error {
	if err := errors.Join(c.process.SendSignal(syscall.SIGINT), c.process.Wait()); err != nil {
		return fmt.Errorf("stop the capture %s: %w", c.path, err)
	}
	output, err := os.ReadFile(c.logPath)
	if err == nil && !strings.Contains(string(output), "\n0 packets dropped by kernel") {
		return fmt.Errorf("the capture %s is incomplete: %q", c.path, output)
	}
	return err
}

// readFrames stops c, and calls handle with each frame and its lab time.
func (n *Network) readFrames(c *capture, handle func(frame []byte, frameTime ledger.Time)) error {
	if err := c.stop(); err != nil {
		return err
	}
	file, err := os.Open(c.path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := pcapgo.NewReader(bufio.NewReader(file))
	for err == nil {
		var frame []byte
		var info gopacket.CaptureInfo
		if frame, info, err = reader.ZeroCopyReadPacketData(); err == nil {
			handle(frame, ledger.Time(info.Timestamp.Sub(n.wallClockOrigin)))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("read %s: %w", c.path, err)
}

// identifyPacket returns the key of the IPv4 packet in frame, which belongs to network, and a sighting without time and mark.
func identifyPacket(network uint32, frame []byte) (key packetKey, seen sighting, isValid bool) {
	var parsed packet.Frame
	if parsed.Parse(frame) != nil || !parsed.Flow.Source.Is4() {
		return packetKey{}, sighting{}, false
	}
	header := parsed.Bytes[packet.EthernetHeaderSize:]
	transport := header[4*(header[0]&0x0F):]
	const udpHeaderSize, icmpSequenceOffset, tcpHeaderSize = 8, 6, 20
	var contentHash uint32
	switch protocol := parsed.Flow.Protocol; {
	case protocol == flow.TCP && len(transport) >= tcpHeaderSize:
		contentHash = crc32.Update(crc32.ChecksumIEEE(transport[4:16]), crc32.IEEETable, transport[18:])
	case protocol == flow.UDP && len(transport) >= udpHeaderSize:
		contentHash = crc32.ChecksumIEEE(transport[udpHeaderSize:])
	case protocol == flow.ICMP && len(transport) >= udpHeaderSize && (transport[0] == layers.ICMPv4TypeEchoRequest || transport[0] == layers.ICMPv4TypeEchoReply):
		contentHash = crc32.ChecksumIEEE(transport[icmpSequenceOffset:])
	default:
		return packetKey{}, sighting{}, false // Translation rewrites the payload of an ICMP error.
	}
	key = packetKey{network, clientSide.Contains(parsed.Flow.Destination), parsed.Identification, parsed.Size(), parsed.Flow.Protocol, contentHash}
	return key, sighting{hasTrailer: len(frame) > len(parsed.Bytes), tuple: parsed.Flow, echoID: parsed.EchoID()}, true
}

func newSightings() sightings {
	return sightings{received: map[packetKey]sighting{}, sent: map[packetKey]sighting{}}
}

func (s sightings) add(isSent bool, key packetKey, seen sighting) {
	if isSent {
		s.sent[key] = seen
	} else {
		s.received[key] = seen
	}
}

// readGuestCapture returns the packets that g, a guest of t, sent and received.
func (n *Network) readGuestCapture(t *tenant, g *guest) (sightings, error) {
	seen := newSightings()
	return seen, n.readFrames(g.capture, func(frame []byte, frameTime ledger.Time) {
		if key, captured, isValid := identifyPacket(t.network, frame); isValid {
			captured.time = frameTime
			seen.add(key.isReply == (g == t.server), key, captured)
		}
	})
}

// readHopCapture returns the tenants' packets in the tunnels of h.
func (n *Network) readHopCapture(h *hop) (sightings, error) {
	const outerHeadersSize = packet.EthernetHeaderSize + 20 + 8
	seen := newSightings()
	return seen, n.readFrames(h.capture, func(frame []byte, frameTime ledger.Time) {
		if len(frame) < outerHeadersSize || flow.Protocol(frame[packet.EthernetHeaderSize+9]) != flow.UDP {
			return
		}
		tunnel, inner, err := packet.ParseTunnel(frame[outerHeadersSize:])
		if key, captured, isValid := identifyPacket(tunnel.Network, inner); err == nil && isValid {
			captured.time = frameTime
			captured.carried, _ = mark.Parse(tunnel.Mark) // The result of an error has the tag 0.
			seen.add(netip.AddrFrom4([4]byte(frame[packet.EthernetHeaderSize+12:])) == h.address, key, captured)
		}
	})
}
