package switchhost

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// guestSnapLength is how many bytes of a guest's frame are captured: the headers and the sequence number.
const guestSnapLength = 96

// capture appends packets to a pcap file, without buffering.
type capture struct {
	mutex  sync.Mutex // Guards all fields.
	file   *os.File
	writer *pcapgo.Writer
	err    error
}

// openCaptures opens the pcap files of f.
func (f *fleet) openCaptures() error {
	for _, file := range []struct {
		name     string
		linkType layers.LinkType
		opened   **capture
	}{
		{CaptureFileName, layers.LinkTypeRaw, &f.capture},
		{SentCaptureFileName, layers.LinkTypeEthernet, &f.sentCapture},
		{ReceivedCaptureFileName, layers.LinkTypeEthernet, &f.receivedCapture},
	} {
		opened, err := openCapture(filepath.Join(f.config.OutputDirectory, file.name), file.linkType)
		if err != nil {
			return err
		}
		*file.opened, f.closers = opened, append(f.closers, opened.close)
	}
	return nil
}

func openCapture(path string, linkType layers.LinkType) (*capture, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("open capture: %w", err)
	}
	opened := &capture{file: file, writer: pcapgo.NewWriterNanos(file)}
	information, err := file.Stat()
	if err == nil && information.Size() == 0 {
		err = opened.writer.WriteFileHeader(packet.MaxSize, linkType)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start capture %s: %w", path, err), file.Close())
	}
	return opened, nil
}

// writeDatagram rebuilds the outer headers. The destination port is always the standard one of link, so that a
// decoder recognizes the encapsulation even if the receiver shares one socket among all three.
func (c *capture) writeDatagram(source netip.AddrPort, destination netip.Addr, link pb.Link, datagram []byte) {
	network := &layers.IPv4{Version: 4, TTL: packet.DefaultTTL, Protocol: layers.IPProtocolUDP, SrcIP: source.Addr().AsSlice(), DstIP: destination.AsSlice()}
	transport := &layers.UDP{SrcPort: layers.UDPPort(source.Port()), DstPort: layers.UDPPort(standardPorts[link])}
	buffer := gopacket.NewSerializeBuffer()
	err := errors.Join(transport.SetNetworkLayerForChecksum(network), gopacket.SerializeLayers(buffer,
		gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, network, transport, gopacket.Payload(datagram)))
	c.writePacket(buffer.Bytes(), len(buffer.Bytes()), err)
}

// writeGuestFrame writes the start of frame. It does nothing if c is nil.
func (c *capture) writeGuestFrame(frame []byte) {
	if c != nil {
		c.writePacket(frame[:min(len(frame), guestSnapLength)], len(frame), nil)
	}
}

// writePacket writes data, the start of a packet of size bytes, unless err reports that it could not be built.
func (c *capture) writePacket(data []byte, size int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		err = c.writer.WritePacket(gopacket.CaptureInfo{Timestamp: time.Now(), CaptureLength: len(data), Length: size}, data)
	}
	if c.err == nil && err != nil {
		c.err = fmt.Errorf("write capture %s: %w", c.file.Name(), err)
	}
}

// close returns the first error of any write.
func (c *capture) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.err, c.file.Close())
}
