// Package echo finds out which switch has a tunnel address, and whether a host runs. The kernel answers the latter by ICMP,
// also while the agent there hangs. Only an agent knows its switch's ID, so the former takes a UDP exchange.
package echo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Port is the UDP port on which agents answer.
const Port = 7445

// A request has requestSize bytes and starts with a token. The reply is that token and the switch's ID, so it is never larger.
const requestSize = 512

// Responder answers at one address that its switch can hold.
type Responder struct {
	socket   net.PacketConn
	switchID string
}

// Listen returns the Responder of switchID at address, which the host need not have yet.
func Listen(ctx context.Context, address netip.Addr, switchID string) (*Responder, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		return errors.Join(socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_FREEBIND, 1)
		}), err)
	}}
	socket, err := config.ListenPacket(ctx, "udp", netip.AddrPortFrom(address, Port).String())
	if err != nil {
		return nil, fmt.Errorf("listen for echoes at %s: %w", address, err)
	}
	return &Responder{socket, switchID}, nil
}

// Run answers until ctx ends, and closes r.
func (r *Responder) Run(ctx context.Context) error {
	return readPackets(ctx, r.socket, func(request []byte, source net.Addr) {
		if len(request) == requestSize && tokenSize+len(r.switchID) < requestSize {
			// A reply that cannot be sent is like one that the underlay loses.
			_, _ = r.socket.WriteTo(append(request[:tokenSize], r.switchID...), source)
		}
	})
}

// readPackets passes each packet of socket to handle until ctx ends, and closes socket.
func readPackets(ctx context.Context, socket net.PacketConn, handle func(packet []byte, source net.Addr)) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	buffer := make([]byte, 2*requestSize)
	for {
		size, source, err := socket.ReadFrom(buffer)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("read an echo at %s: %w", socket.LocalAddr(), err)
		}
		handle(buffer[:size], source)
	}
}
