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
	s.output = append(s.output, data...)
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

// connection is an authenticated connection to an agent, on which no call blocks.
type connection struct {
	socket  socket
	secured *tls.Conn
	// incomplete is the start of a message.
	incomplete []byte
	// readCount is the size of the latest read, in bytes.
	readCount int
}

// dialConnection blocks until the handshake is complete or ctx ends.
func dialConnection(ctx context.Context, dialer *net.Dialer, address string, config *tls.Config) (*connection, error) {
	blocking, err := dialer.DialContext(ctx, "tcp", address)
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

// close sends no close_notify alert, because the framing reveals a truncated message.
func (c *connection) close() { _ = unix.Close(c.socket.descriptor) }

// receive reads once, and returns the messages that are then complete, even with an error.
func (c *connection) receive() (messages []reports, err error) {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	count, err := c.socket.transfer(unix.SYS_READ, buffers.ciphertext[:])
	c.readCount = count
	switch {
	case errors.Is(err, unix.EAGAIN):
		return nil, nil
	case err != nil:
		return nil, os.NewSyscallError("read", err)
	case count == 0:
		return nil, io.EOF
	}
	c.socket.input = buffers.ciphertext[:count]
	defer func() { c.socket.input = nil }()
	for err == nil {
		var decodeErr error
		count, err = c.secured.Read(buffers.plaintext[:])
		if messages, decodeErr = c.decodeMessages(messages, buffers.plaintext[:count]); decodeErr != nil {
			return messages, decodeErr
		}
	}
	if errors.Is(err, unix.EAGAIN) {
		return messages, nil
	}
	return messages, err
}

// decodeMessages appends to messages those that plaintext completes. It does not keep plaintext.
func (c *connection) decodeMessages(messages []reports, plaintext []byte) ([]reports, error) {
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
		message, err := decodeReports(encoded)
		if err != nil {
			return messages, err
		}
		messages, plaintext, c.incomplete = append(messages, message), plaintext[frameSize:], nil
	}
	return messages, nil
}

// send adds message to the output, which flush writes.
func (c *connection) send(message *pb.CollectorMessage) error {
	frame, err := wire.EncodeFrame(message)
	if err == nil {
		_, err = c.secured.Write(frame)
	}
	return err
}

func (c *connection) hasOutput() bool { return len(c.socket.output) > 0 }

// flush writes as much of the output as the kernel takes.
func (c *connection) flush() error {
	if !c.hasOutput() {
		return nil
	}
	count, err := c.socket.transfer(unix.SYS_WRITE, c.socket.output)
	if c.socket.output = c.socket.output[count:]; !c.hasOutput() {
		c.socket.output = nil
	}
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return os.NewSyscallError("write", err)
}
