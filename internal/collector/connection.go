package collector

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/collector/engine"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readSize bounds, in bytes, what one iteration reads from one connection.
const readSize = 256 << 10

// readBuffers are shared by all connections, which keep only the start of an incomplete message.
type readBuffers struct {
	ciphertext [readSize]byte
	plaintext  [16 << 10]byte // One TLS record.
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// socket is the transport of a tls.Conn. During the handshake it is Conn, which blocks. Afterwards it is descriptor,
// which Go's poller does not watch: Read returns only input, and Write keeps in output what the kernel does not take.
type socket struct {
	net.Conn
	isDetached    bool
	descriptor    int
	input, output []byte
}

// Read returns EAGAIN when input is used up. That is a timeout, after which a tls.Conn stays usable.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, unix.EAGAIN
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	count := 0
	if len(s.output) == 0 {
		count, _ = s.transfer(unix.SYS_WRITE, data) // Flush repeats the write, and reports its error.
	}
	s.output = append(s.output, data[count:]...)
	return len(data), nil
}

// transfer is a read or write that cannot block, and therefore bypasses the scheduler. buffer must not be empty.
func (s *socket) transfer(systemCall uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(systemCall, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// connection implements engine.Connection.
type connection struct {
	socket  socket
	secured *tls.Conn
	// incomplete is the start of a message.
	incomplete []byte
}

// dialConnection blocks until the handshake is complete or ctx ends. The host has engine.DialTimeout to accept the connection.
func dialConnection(ctx context.Context, dialer net.Dialer, address string, config *tls.Config) (*connection, error) {
	connectContext, cancel := context.WithTimeout(ctx, engine.DialTimeout)
	defer cancel()
	// Heartbeats and probes take the place of TCP's keep-alive, which costs four system calls.
	dialer.KeepAlive = -1
	blocking, err := dialer.DialContext(connectContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer blocking.Close()
	c := &connection{socket: socket{Conn: blocking}}
	c.secured = tls.Client(&c.socket, config)
	if err := c.secured.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	raw, err := blocking.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		c.socket.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, os.NewSyscallError("fcntl", duplicateErr)); err != nil {
		return nil, err
	}
	c.socket.isDetached = true
	return c, nil
}

// Close sends no close_notify alert, because the framing reveals a truncated message.
func (c *connection) Close() { _ = unix.Close(c.socket.descriptor) }

// Receive reads once.
func (c *connection) Receive() (input engine.Input, err error) {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	count, err := c.socket.transfer(unix.SYS_READ, buffers.ciphertext[:])
	input.ByteCount, input.HasMore = count, count == readSize
	switch {
	case errors.Is(err, unix.EAGAIN):
		return input, nil
	case err != nil:
		return input, os.NewSyscallError("read", err)
	case count == 0:
		return input, io.EOF
	}
	c.socket.input = buffers.ciphertext[:count]
	defer func() { c.socket.input = nil }()
	for err == nil {
		var decodeErr error
		count, err = c.secured.Read(buffers.plaintext[:])
		if input.Messages, decodeErr = c.decodeMessages(input.Messages, buffers.plaintext[:count]); decodeErr != nil {
			return input, decodeErr
		}
	}
	if errors.Is(err, unix.EAGAIN) {
		return input, nil
	}
	return input, err
}

// decodeMessages appends to messages those that plaintext completes. It does not keep plaintext.
func (c *connection) decodeMessages(messages []engine.Reports, plaintext []byte) ([]engine.Reports, error) {
	if len(c.incomplete) > 0 {
		c.incomplete = append(c.incomplete, plaintext...)
		plaintext = c.incomplete
	}
	for len(plaintext) > 0 {
		encoded, frameSize, err := wire.ParseFrame(plaintext)
		if err != nil {
			return messages, err
		}
		if frameSize == 0 {
			if len(plaintext) != len(c.incomplete) {
				c.incomplete = slices.Clone(plaintext)
			}
			return messages, nil
		}
		message, err := engine.DecodeReports(encoded)
		if err != nil {
			return messages, err
		}
		messages, plaintext, c.incomplete = append(messages, message), plaintext[frameSize:], nil
	}
	return messages, nil
}

// Send writes message, and leaves to Flush what the kernel does not take.
func (c *connection) Send(message *pb.CollectorMessage) error {
	frame, err := wire.EncodeFrame(message)
	if err == nil {
		_, err = c.secured.Write(frame)
	}
	return err
}

func (c *connection) HasOutput() bool { return len(c.socket.output) > 0 }

// IsAcknowledged implements engine.Connection.
func (c *connection) IsAcknowledged() bool {
	state, err := unix.GetsockoptTCPInfo(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && state.Retransmits == 0
}

// Flush writes as much of the output as the kernel takes.
func (c *connection) Flush() error {
	if !c.HasOutput() {
		return nil
	}
	count, err := c.socket.transfer(unix.SYS_WRITE, c.socket.output)
	if c.socket.output = c.socket.output[count:]; !c.HasOutput() {
		c.socket.output = nil
	}
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return os.NewSyscallError("write", err)
}
