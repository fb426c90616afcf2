// Package wiretap reads copies of the packets that cross network interfaces, from an AF_PACKET socket with a
// filter in the kernel. A full socket buffer loses copies and never packets.
package wiretap

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// snapshotLength holds the outer headers, 252 bytes of options and the inner headers.
	snapshotLength     = 512
	receiveBufferBytes = 8 << 20
	// maxReadCount is more than the number of packets that the receive buffer holds.
	maxReadCount = 2 * receiveBufferBytes / 256
	// allProtocols is ETH_P_ALL in network byte order.
	allProtocols = unix.ETH_P_ALL << 8
	// A struct virtio_net_hdr precedes each frame.
	offloadHeaderSize, segmentationTypeOffset = 10, 1
)

// Tap is the socket of one interface. It is not safe for concurrent use.
type Tap struct {
	descriptor int
	buffer     [offloadHeaderSize + snapshotLength]byte
	timestamp  struct {
		unix.Cmsghdr
		unix.Timespec
	}
}

// OpenAll is Open for all interfaces of the network namespace.
func OpenAll(filter Filter) (*Tap, error) { return Open(0, filter) }

// Open starts to copy the packets of an interface that filter selects, in both directions.
func Open(interfaceIndex int, filter Filter) (*Tap, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket, which requires CAP_NET_RAW: %w", err)
	}
	t := &Tap{descriptor: descriptor}
	if err := errors.Join(
		t.SetFilter(filter),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: interfaceIndex}),
	); err != nil {
		t.Close()
		return nil, fmt.Errorf("configure a packet socket, which requires CAP_NET_ADMIN: %w", err)
	}
	return t, nil
}

// SetFilter replaces the filter.
func (t *Tap) SetFilter(filter Filter) error {
	program, err := bpf.Assemble(filter)
	if err != nil {
		return err
	}
	return unix.SetsockoptSockFprog(t.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))})
}

// Close closes the socket.
func (t *Tap) Close() { _ = unix.Close(t.descriptor) }

// Read calls handle for every Geneve packet that was copied before the call. It returns the number of copies that the kernel
// has discarded since the last call. Packet.Mark is valid only during handle.
func (t *Tap) Read(handle func(packet *Packet)) (dropCount uint32, err error) {
	return t.readFrames(func(frame []byte, link *unix.SockaddrLinklayer, timestamp time.Time) {
		if packet, isValid := parseGeneve(frame, link.Pkttype == unix.PACKET_OUTGOING); isValid {
			if packet.Time = timestamp; t.buffer[segmentationTypeOffset] != unix.VIRTIO_NET_HDR_GSO_NONE {
				packet.Inner.Fingerprint = 0 // The frame stands for several packets.
			}
			handle(&packet)
		}
	})
}

// ReadDigests is Read for any frame. It gives the result of HashFrame.
func (t *Tap) ReadDigests(handle func(interfaceIndex int, digest uint64, timestamp time.Time)) error {
	_, err := t.readFrames(func(frame []byte, link *unix.SockaddrLinklayer, timestamp time.Time) {
		handle(link.Ifindex, HashFrame(frame), timestamp)
	})
	return err
}

func (t *Tap) readFrames(handle func(frame []byte, link *unix.SockaddrLinklayer, timestamp time.Time)) (dropCount uint32, err error) {
	control := unsafe.Slice((*byte)(unsafe.Pointer(&t.timestamp)), unsafe.Sizeof(t.timestamp))
	for range maxReadCount {
		size, _, _, source, err := unix.Recvmsg(t.descriptor, t.buffer[:], control, 0)
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if errors.Is(err, unix.ENETDOWN) {
			continue // The socket reports once that the interface went down, and resumes when it is up.
		}
		if errors.Is(err, unix.EINVAL) {
			dropCount++ // The kernel discards a buffer whose segmentation offload the header cannot describe.
			continue
		}
		if err != nil {
			return 0, fmt.Errorf("read the packet socket: %w", err)
		}
		if link, isLinkAddress := source.(*unix.SockaddrLinklayer); isLinkAddress {
			handle(t.buffer[offloadHeaderSize:size], link, time.Unix(t.timestamp.Unix()))
		}
	}
	stats, err := unix.GetsockoptTpacketStats(t.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0, fmt.Errorf("read PACKET_STATISTICS: %w", err)
	}
	return dropCount + stats.Drops, nil
}
