package agent

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentByteCount bounds what the kernel holds for a collector that reads too slowly, apart from data in flight.
// Without it a switch encodes 4 MiB for each stalled collector, and a new status waits behind those bytes.
const maxUnsentByteCount = 64 << 10

// configureSocket limits the unsent bytes of connection and coalesces its reads. It returns connection itself unless
// that has a socket, with or without TLS.
func configureSocket(connection net.Conn) net.Conn {
	transport := connection
	if secured, isTLS := connection.(tlsConnection); isTLS {
		transport = secured.NetConn()
	}
	owner, isSocket := transport.(syscall.Conn)
	if !isSocket {
		return connection
	}
	socket, err := owner.SyscallConn()
	if err != nil {
		return connection
	}
	// This fails for a socket that is not TCP, which then keeps its own limit.
	_ = setSocketOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentByteCount)
	return &coalescingConn{Conn: connection, socket: socket, limiter: newWakeLimiter()}
}

func setSocketOption(socket syscall.RawConn, level, option, value int) (optionErr error) {
	if err := socket.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, value) }); err != nil {
		return err
	}
	return optionErr
}
