package switchhost

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// receiveBatchSize is the number of datagrams that one recvmmsg call can return.
	receiveBatchSize = 32
	maxDatagramSize  = 1 << 16
	// minKernelPacketSize is less than what the kernel charges to a socket buffer for any datagram.
	minKernelPacketSize = 256
	listenBacklog       = 1024
)

// standardPorts maps each encapsulation to its port.
var standardPorts = map[pb.Link]uint16{
	pb.Link_geneve: packet.GenevePort, pb.Link_vxlan_gpe: packet.VXLANGPEPort, pb.Link_vxlan: packet.VXLANPort,
}

// tunnelLinks lists the encapsulations, whose values are consecutive.
var tunnelLinks = [...]pb.Link{pb.Link_geneve, pb.Link_vxlan_gpe, pb.Link_vxlan}

// resolveTunnel returns the address of the socket for link.
func (a Address) resolveTunnel(link pb.Link) netip.AddrPort {
	if a.Tunnel.Port() != 0 {
		return a.Tunnel
	}
	return netip.AddrPortFrom(a.Tunnel.Addr(), standardPorts[link])
}

// bindSocket returns a non-blocking socket with the SOL_SOCKET options set. The net package was rejected for these
// sockets: it needs a goroutine for each, and wakes it for each packet.
func bindSocket(socketType int, address netip.AddrPort, options map[int]int) (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create socket for %s: %w", address, err)
	}
	for option, value := range options {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, option, value))
	}
	if err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	if err == nil && socketType == unix.SOCK_STREAM {
		err = unix.Listen(descriptor, listenBacklog)
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("listen on %s: %w", address, err), unix.Close(descriptor))
	}
	return descriptor, nil
}

// sendDatagram sends a datagram that is not empty. It bypasses the scheduler's system call hooks because it never blocks.
func sendDatagram(descriptor int, destination netip.AddrPort, datagram []byte) error {
	address := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: destination.Addr().As4(), Port: convertPortOrder(destination.Port())}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)),
		0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		return errno
	}
	return nil
}

// sendConnected is sendDatagram for a connected socket.
func sendConnected(descriptor int, datagram []byte) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram))); errno != 0 {
		return errno
	}
	return nil
}

// convertPortOrder converts between host and network byte order.
func convertPortOrder(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}

// socketMemory is the result of SO_MEMINFO.
type socketMemory [unix.SK_MEMINFO_VARS]uint32

func readSocketMemory(descriptor int) (memory socketMemory, err error) {
	size := uint32(unsafe.Sizeof(memory))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return memory, fmt.Errorf("read SO_MEMINFO: %w", errno)
	}
	return memory, nil
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// timestampMessage is the control message of SO_TIMESTAMPNS.
type timestampMessage struct {
	unix.Cmsghdr
	arrivalTime unix.Timespec
}

// receiveBatch holds the datagrams of one recvmmsg call.
type receiveBatch struct {
	headers    [receiveBatchSize]messageHeader
	vectors    [receiveBatchSize]unix.Iovec
	sources    [receiveBatchSize]unix.RawSockaddrInet4
	timestamps [receiveBatchSize]timestampMessage
	buffers    [receiveBatchSize][maxDatagramSize]byte
}

func newReceiveBatch() *receiveBatch {
	batch := &receiveBatch{}
	for index := range batch.headers {
		batch.vectors[index].Base = &batch.buffers[index][0]
		batch.vectors[index].SetLen(maxDatagramSize)
		header := &batch.headers[index]
		header.Iov, header.Iovlen = &batch.vectors[index], 1
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&batch.sources[index])), unix.SizeofSockaddrInet4
		// The kernel returns these two lengths unchanged, because every datagram has an IPv4 source and a timestamp.
		header.Control = (*byte)(unsafe.Pointer(&batch.timestamps[index]))
		header.SetControllen(int(unsafe.Sizeof(timestampMessage{})))
	}
	return batch
}

// receive returns the number of datagrams read. If that is below receiveBatchSize, the socket's queue was empty.
func (b *receiveBatch) receive(descriptor int) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers)), receiveBatchSize, 0, 0, 0)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, fmt.Errorf("recvmmsg: %w", errno)
}

// getDatagram returns the datagram at index, its sender and the wall clock time at which it reached the socket.
func (b *receiveBatch) getDatagram(index int) (datagram []byte, source netip.AddrPort, arrivalTime time.Time) {
	source = netip.AddrPortFrom(netip.AddrFrom4(b.sources[index].Addr), convertPortOrder(b.sources[index].Port))
	return b.buffers[index][:b.headers[index].size], source, time.Unix(b.timestamps[index].arrivalTime.Unix())
}
