package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// handshakeTimeout exceeds that of a collector, so that an overloaded agent completes the handshakes that it has begun.
	handshakeTimeout = 40 * time.Second
	// writeTimeout closes the connection of a collector that has stopped reading.
	writeTimeout = 2 * time.Minute
	// acceptRetryDelay follows a failure of Accept, such as a lack of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// Connection carries the messages of one collector. Close must make a blocked Receive or Send return.
type Connection interface {
	Receive() (*pb.CollectorMessage, error)
	Send(message *pb.AgentMessage) error
	Close() error
}

// NewConnection returns the Connection that speaks the agent protocol over connection.
func NewConnection(connection net.Conn) Connection {
	secured, _ := connection.(tlsConnection)
	return &wireConnection{Conn: wire.NewConn(configureSocket(connection)), pendingHandshake: secured}
}

// tlsConnection is a *tls.Conn, or a wrapper around one.
type tlsConnection interface {
	HandshakeContext(ctx context.Context) error
	NetConn() net.Conn
}

type wireConnection struct {
	*wire.Conn
	// pendingHandshake is the TLS connection, if there is one, until the first Receive.
	pendingHandshake tlsConnection
}

func (c *wireConnection) Receive() (*pb.CollectorMessage, error) {
	if secured := c.pendingHandshake; secured != nil {
		c.pendingHandshake = nil
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, err
		}
	}
	message := &pb.CollectorMessage{}
	return message, c.Conn.Receive(message)
}

func (c *wireConnection) Send(message *pb.AgentMessage) error {
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return c.Conn.Send(message)
}

// Serve runs ServeConnection on each connection of listener, which must admit only collectors. It returns nil after
// ctx ends, when it has closed listener and all connections.
func (a *Agent) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	serveContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serveContext, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			// A connection that fails concerns only its collector, which dials again.
			connections.Go(func() { _ = a.ServeConnection(serveContext, NewConnection(connection)) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// ServeConnection runs a session on connection until it fails or ctx ends. It closes connection and returns the cause.
func (a *Agent) ServeConnection(ctx context.Context, connection Connection) error {
	return ServeExchange(ctx, connection, func(notify func()) Exchange { return a.OpenSession(notify) })
}

// Exchange is a Session, or a wrapper around one.
type Exchange interface {
	Handle(message *pb.CollectorMessage)
	Next() *pb.AgentMessage
	Close()
}

// ServeExchange is ServeConnection for the Exchange that open returns. notify is as in OpenSession.
func ServeExchange(ctx context.Context, connection Connection, open func(notify func()) Exchange) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	wake := make(chan struct{}, 1)
	session := open(func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	})
	defer session.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { cancel(sendMessages(ctx, session, connection, wake)) })
	for {
		message, err := connection.Receive()
		if err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		session.Handle(message)
	}
}

func sendMessages(ctx context.Context, session Exchange, connection Connection, wake <-chan struct{}) error {
	limiter, isCoalescing := newWakeLimiter(), false
	for {
		waitStart := time.Now()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-wake:
		}
		if isCoalescing = isCoalescing && time.Since(waitStart) < coalescingInterval || !limiter.Allow(); isCoalescing {
			time.Sleep(computeIntervalDelay(replyOffset))
		}
		for message := session.Next(); message != nil; message = session.Next() {
			if err := connection.Send(message); err != nil {
				return err
			}
		}
	}
}
