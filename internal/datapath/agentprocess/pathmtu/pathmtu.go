// Package pathmtu measures the largest IP packet that reaches another host, with ICMP echo requests that must not be
// fragmented. It needs no ICMP error, which a switch with a small MTU does not send. It also finds the TTLs that a path filters.
package pathmtu

import (
	"context"
	"encoding/binary"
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
	// RequestIdentification and RequestChecksum are the IP identification and the ICMP checksum of each IPv4 request. Every ICMP error
	// quotes both, so a datapath can tell those about the requests from those about a guest's behind source NAT.
	RequestIdentification = 0x7E5B
	// RequestChecksum is arranged by setRequestChecksum.
	RequestChecksum = 0xC3A9
	// A size does not fit if rejectionCount attempts lose the request of that size and none of the control requests after it.
	// A path that loses half of all round trips then passes for too small less than once in 500,000 tests.
	rejectionCount = 12
	// A test of one size has no result after this many attempts in which the host answers.
	maxCheckAttemptCount, maxMeasurementAttemptCount = 16, 200
	// smallSize is that of the request that ends an attempt. Even a full queue usually has room for it.
	smallSize = 64
	// attemptInterval keeps one burst of loss from taking all large requests.
	attemptInterval = 5 * time.Millisecond
	// A host does not answer if maxTimeoutCount attempts in a row get no reply within replyTimeout.
	maxTimeoutCount = 8
	replyTimeout    = 200 * time.Millisecond
	echoHeaderSize  = 8
)

// ErrNoReply is returned for a host that answers no echo request, or too few to tell whether a size fits.
var ErrNoReply = errors.New("the host answers too few ICMP echo requests")

// Measure returns the MTU toward address, from MinMTU to maxMTU. It requires CAP_NET_RAW.
func Measure(ctx context.Context, address netip.Addr, maxMTU int) (int, error) {
	p, err := openProber(ctx, address)
	if err != nil {
		return 0, err
	}
	defer p.close()
	lowerBound, upperBound := min(MinMTU, maxMTU), maxMTU
	for size := maxMTU; lowerBound < upperBound; size = (lowerBound + upperBound + 1) / 2 {
		fits, err := p.testSize(size, maxMeasurementAttemptCount)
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
	return p.testSize(size, maxCheckAttemptCount)
}

// prober exchanges echo messages with one host.
type prober struct {
	socket     net.PacketConn
	address    netip.Addr
	identifier uint16
	// sequence is the sequence number of the latest request.
	sequence uint16
	buffer   []byte
	// stop keeps the end of the context from closing socket.
	stop func() bool
}

func (p *prober) close() {
	p.stop()
	_ = p.socket.Close() // The context may have closed it.
}

func openProber(ctx context.Context, address netip.Addr) (*prober, error) {
	// The socket ignores the kernel's own path MTU, and changes no IPv4 route. A connected socket would get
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

// request is an unanswered echo request of a sizeTest.
type request struct{ size, attempt int }

// sizeTest is the state of the test of one size. Each attempt sends a request of size bytes, controlCount smaller requests
// that together have at least as many, and one of smallSize. A low MTU drops only the first. A queue or a policer that has
// no room for size bytes drops a control request too.
type sizeTest struct {
	size, controlCount int
	// requests is keyed by sequence number, and controlReplyCounts by attempt.
	requests           map[uint16]request
	controlReplyCounts map[int]int
	rejectedCount      int
	fits               bool
}

// testSize reports whether an IP packet of size bytes reaches the host.
func (p *prober) testSize(size, maxAttemptCount int) (fits bool, err error) {
	test := sizeTest{size: size, controlCount: max(2, size/MinMTU+1), requests: map[uint16]request{}, controlReplyCounts: map[int]int{}}
	controlSize := max(smallSize, size/test.controlCount) + 1
	sizes := slices.Concat([]int{size}, slices.Repeat([]int{controlSize}, test.controlCount), []int{smallSize})
	for attempt, answeredCount, timeoutCount := 0, 0, 0; answeredCount < maxAttemptCount && timeoutCount < maxTimeoutCount; attempt++ {
		for _, requestSize := range sizes {
			if err := p.sendRequest(requestSize, defaultLifetime); err != nil {
				return false, err
			}
			test.requests[p.sequence] = request{requestSize, attempt}
		}
		switch err := p.receiveReplies(&test); {
		case test.fits || test.rejectedCount >= rejectionCount:
			return test.fits, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			timeoutCount++
		case err != nil:
			return false, err
		default:
			answeredCount, timeoutCount = answeredCount+1, 0
		}
		time.Sleep(attemptInterval)
	}
	return false, ErrNoReply
}

// receiveReplies updates test until a request of test.size or smallSize is answered, for at most replyTimeout.
func (p *prober) receiveReplies(test *sizeTest) error {
	if err := p.socket.SetReadDeadline(time.Now().Add(replyTimeout)); err != nil {
		return err
	}
	for {
		sequence, err := p.receiveReply()
		if err != nil {
			return err
		}
		answered, found := test.requests[sequence]
		if !found {
			continue
		}
		delete(test.requests, sequence)
		if test.fits = answered.size == test.size; test.fits || answered.size == smallSize {
			return nil
		}
		if test.controlReplyCounts[answered.attempt]++; test.controlReplyCounts[answered.attempt] == test.controlCount {
			test.rejectedCount++
		}
	}
}

// sendRequest advances p.sequence. It takes a request that the host's own interface refuses for one that is lost.
func (p *prober) sendRequest(size int, lifetime uint8) (err error) {
	p.sequence++
	var header []byte
	messageType, headerSize := icmp.Type(ipv6.ICMPTypeEchoRequest), ipv6.HeaderLen
	if p.address.Is4() {
		// The kernel fills in the source address and the checksum.
		messageType, headerSize = ipv4.ICMPTypeEcho, ipv4.HeaderLen
		if header, err = (&ipv4.Header{
			Version: ipv4.Version, Len: ipv4.HeaderLen, TotalLen: size, ID: RequestIdentification, Flags: ipv4.DontFragment, TTL: int(lifetime), Protocol: unix.IPPROTO_ICMP, Dst: p.address.AsSlice(),
		}).Marshal(); err != nil {
			return err
		}
	} else if err := ipv6.NewPacketConn(p.socket).SetHopLimit(int(lifetime)); err != nil {
		return err
	}
	message, err := (&icmp.Message{Type: messageType, Body: &icmp.Echo{ID: int(p.identifier), Seq: int(p.sequence), Data: make([]byte, size-headerSize-echoHeaderSize)}}).Marshal(nil)
	if err != nil {
		return err
	}
	if p.address.Is4() {
		setRequestChecksum(message)
	}
	if _, err := p.socket.WriteTo(append(header, message...), &net.IPAddr{IP: p.address.AsSlice()}); !errors.Is(err, unix.EMSGSIZE) && !errors.Is(err, unix.ENOBUFS) {
		return err
	}
	return nil
}

// setRequestChecksum gives message, an ICMP echo request whose data is 0, RequestChecksum. The first word of the data keeps that valid.
func setRequestChecksum(message []byte) {
	const checksumOffset = 2
	sum := uint32(binary.BigEndian.Uint16(message[checksumOffset:])) + uint32(^uint16(RequestChecksum))
	binary.BigEndian.PutUint16(message[echoHeaderSize:], uint16(sum+sum>>16))
	binary.BigEndian.PutUint16(message[checksumOffset:], RequestChecksum)
}

// receiveReply returns the sequence number of the next reply.
func (p *prober) receiveReply() (uint16, error) {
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
		if echo, isEcho := message.Body.(*icmp.Echo); isEcho && echo.ID == int(p.identifier) {
			return uint16(echo.Seq), nil
		}
	}
}
