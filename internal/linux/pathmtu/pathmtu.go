// Package pathmtu measures the largest IP packet that reaches another host, with ICMP echo requests that must not be
// fragmented. It needs no ICMP error, which a switch with a small MTU does not send.
package pathmtu

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

const (
	// MinMTU is taken to be the least MTU of any path, as IPv6 requires.
	MinMTU = 1280
	// A size does not fit if rejectionCount small requests are answered, each sent after one of that size that is not.
	// A path that loses half of all round trips then passes for too small once in 500,000 tests.
	rejectionCount = 12
	// attemptInterval keeps one burst of loss from taking all large requests.
	attemptInterval = 5 * time.Millisecond
	// A host does not answer if maxTimeoutCount attempts in a row get no reply within replyTimeout.
	maxTimeoutCount = 8
	replyTimeout    = 200 * time.Millisecond
	echoHeaderSize  = 8
)

// ErrNoReply is returned for a host that answers no echo request.
var ErrNoReply = errors.New("the host answers no ICMP echo request")

// Measure returns the MTU toward address, from MinMTU to maxMTU. It requires CAP_NET_RAW.
func Measure(ctx context.Context, address netip.Addr, maxMTU int) (int, error) {
	p, err := openProber(ctx, address)
	if err != nil {
		return 0, err
	}
	defer p.close()
	lowerBound, upperBound := min(MinMTU, maxMTU), maxMTU
	for size := maxMTU; lowerBound < upperBound; size = (lowerBound + upperBound + 1) / 2 {
		fits, err := p.testSize(size)
		switch {
		case err != nil:
			return 0, err
		case fits:
			lowerBound = size
		default:
			upperBound = size - 1
		}
	}
	return lowerBound, nil
}

// TestSize reports whether an IP packet of size bytes reaches address.
func TestSize(ctx context.Context, address netip.Addr, size int) (fits bool, err error) {
	p, err := openProber(ctx, address)
	if err != nil {
		return false, err
	}
	defer p.close()
	return p.testSize(size)
}

// prober exchanges echo messages with one host.
type prober struct {
	socket     net.PacketConn
	address    netip.Addr
	identifier uint16
	buffer     []byte
	// stop keeps the end of the context from closing socket.
	stop func() bool
}

func (p *prober) close() {
	p.stop()
	_ = p.socket.Close() // The context may have closed it.
}

func openProber(ctx context.Context, address netip.Addr) (*prober, error) {
	// The socket ignores the kernel's own path MTU, so a measurement changes no IPv4 route. A connected socket would get
	// each ICMP error in place of its next request.
	network, level, options := "ip4:icmp", unix.IPPROTO_IP, map[int]int{unix.IP_MTU_DISCOVER: unix.IP_PMTUDISC_INTERFACE, unix.IP_HDRINCL: 1}
	if address.Is6() {
		network, level, options = "ip6:ipv6-icmp", unix.IPPROTO_IPV6, map[int]int{unix.IPV6_MTU_DISCOVER: unix.IPV6_PMTUDISC_INTERFACE}
	}
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		return errors.Join(socket.Control(func(descriptor uintptr) {
			for option, value := range options {
				err = errors.Join(err, unix.SetsockoptInt(int(descriptor), level, option, value))
			}
		}), err)
	}}
	socket, err := config.ListenPacket(ctx, network, "")
	if err != nil {
		return nil, fmt.Errorf("open an ICMP socket, which requires CAP_NET_RAW: %w", err)
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &prober{socket: socket, stop: stop, address: address, identifier: uint16(rand.Uint32()), buffer: make([]byte, 1<<16)}, nil
}

// testSize reports whether an IP packet of size bytes reaches the host. The sequence number of a request is its size.
func (p *prober) testSize(size int) (fits bool, err error) {
	const smallSize = 64
	for answeredCount, timeoutCount := 0, 0; answeredCount < rejectionCount; time.Sleep(attemptInterval) {
		if err := errors.Join(p.sendRequest(size), p.sendRequest(smallSize), p.socket.SetReadDeadline(time.Now().Add(replyTimeout))); err != nil {
			return false, err
		}
		switch repliedSize, err := p.receiveReply(size, smallSize); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if timeoutCount++; timeoutCount == maxTimeoutCount {
				return false, ErrNoReply
			}
		case err != nil:
			return false, err
		case repliedSize == size:
			return true, nil
		default:
			answeredCount, timeoutCount = answeredCount+1, 0
		}
	}
	return false, nil
}

// sendRequest takes a request that the host's own interface refuses for one that is lost.
func (p *prober) sendRequest(size int) (err error) {
	var header []byte
	messageType, headerSize := icmp.Type(ipv6.ICMPTypeEchoRequest), ipv6.HeaderLen
	if p.address.Is4() {
		// The kernel fills in the source address and the checksum.
		messageType, headerSize = ipv4.ICMPTypeEcho, ipv4.HeaderLen
		if header, err = (&ipv4.Header{
			Version: ipv4.Version, Len: ipv4.HeaderLen, TotalLen: size, Flags: ipv4.DontFragment, TTL: 64, Protocol: unix.IPPROTO_ICMP, Dst: p.address.AsSlice(),
		}).Marshal(); err != nil {
			return err
		}
	}
	message, err := (&icmp.Message{Type: messageType, Body: &icmp.Echo{ID: int(p.identifier), Seq: size, Data: make([]byte, size-headerSize-echoHeaderSize)}}).Marshal(nil)
	if err != nil {
		return err
	}
	if _, err := p.socket.WriteTo(append(header, message...), &net.IPAddr{IP: p.address.AsSlice()}); !errors.Is(err, unix.EMSGSIZE) && !errors.Is(err, unix.ENOBUFS) {
		return err
	}
	return nil
}

// receiveReply returns the size of the next request of sizes that is answered.
func (p *prober) receiveReply(sizes ...int) (int, error) {
	protocol, replyType := unix.IPPROTO_ICMPV6, icmp.Type(ipv6.ICMPTypeEchoReply)
	if p.address.Is4() {
		protocol, replyType = unix.IPPROTO_ICMP, ipv4.ICMPTypeEchoReply
	}
	for {
		// ReadFrom removes the IPv4 header.
		length, sender, err := p.socket.ReadFrom(p.buffer)
		if err != nil {
			return 0, err
		}
		message, err := icmp.ParseMessage(protocol, p.buffer[:length])
		if err != nil || message.Type != replyType || !sender.(*net.IPAddr).IP.Equal(p.address.AsSlice()) {
			continue
		}
		if echo, isEcho := message.Body.(*icmp.Echo); isEcho && echo.ID == int(p.identifier) && slices.Contains(sizes, echo.Seq) {
			return echo.Seq, nil
		}
	}
}
