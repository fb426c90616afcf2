package ovntest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

// serverConnections has the *net.TCPConn of the servers, by the client's port.
var serverConnections sync.Map

// startServers echoes TCP and UDP on port 7000 of guest.
func (c *cloud) startServers(guest *netns.Namespace) {
	requireSuccess(c, guest.Do(func() error {
		listener, listenError := net.Listen("tcp", "[::]:7000")
		socket, err := net.ListenPacket("udp", "[::]:7000")
		if err := errors.Join(listenError, err); err != nil {
			return err
		}
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				serverConnections.Store(connection.RemoteAddr().(*net.TCPAddr).Port, connection)
				go func() { _, _ = io.Copy(connection, connection) }()
			}
		}()
		go func() {
			buffer := make([]byte, 2048)
			for size, sender, err := socket.ReadFrom(buffer); err == nil; size, sender, err = socket.ReadFrom(buffer) {
				_, _ = socket.WriteTo(buffer[:size], sender)
			}
		}()
		return nil
	}))
}

// client is the socket of a tracedFlow in vm1.
type client struct {
	connection net.Conn
	// stopSending returns after the last write.
	stopSending            func()
	writeCount, replyCount atomic.Uint32
}

// startClient sends up to 10 packets a second. If traced.isIdle, each meets datapaths without a cached flow.
func (c *cloud) startClient(traced tracedFlow) *client {
	started := &client{}
	c.waitUntil("vm1 connects to "+traced.destination, func() error {
		return c.guests[0].Do(func() (err error) {
			dialer := net.Dialer{Timeout: 10 * time.Second}
			if traced.network == "tcp" {
				dialer.LocalAddr, err = net.ResolveTCPAddr("tcp", traced.source)
			} else {
				dialer.LocalAddr, err = net.ResolveUDPAddr("udp", traced.source)
			}
			if err == nil {
				started.connection, err = dialer.DialContext(context.Background(), traced.network, traced.destination)
			}
			return err
		})
	})
	go func() {
		buffer := make([]byte, 2048)
		for _, err := started.connection.Read(buffer); err == nil; _, err = started.connection.Read(buffer) {
			started.replyCount.Add(1)
		}
	}()
	ctx, cancel := context.WithCancel(c.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-ticks {
			if traced.isIdle {
				c.purgeCachedFlows()
			}
			// A failed write counts as a lost packet. The number makes the fingerprints of datagrams differ.
			number := started.writeCount.Add(1)
			_, _ = started.connection.Write(append(binary.BigEndian.AppendUint32(nil, number), make([]byte, 97)...))
			if traced.hasBursts && number%4 == 0 {
				_, _ = started.connection.Write(make([]byte, 8*guestMTU))
			}
		}
	})
	started.stopSending = func() {
		cancel()
		sender.Wait()
	}
	return started
}

// purgeCachedFlows empties the kernel's datapath on both hosts, as 10 s without traffic do.
func (c *cloud) purgeCachedFlows() {
	for _, host := range c.hosts {
		if _, err := host.runCommand("ovs-appctl revalidator/purge"); err != nil {
			c.Error(err)
		}
	}
}

// compareCounts returns an error unless each guest has received as many packets as the other has sent.
func (c *client) compareCounts() error {
	connection, isTCP := c.connection.(*net.TCPConn)
	if !isTCP {
		if replyCount, writeCount := c.replyCount.Load(), c.writeCount.Load(); replyCount != writeCount {
			return fmt.Errorf("%d of %d datagrams were answered", replyCount, writeCount)
		}
		return nil
	}
	accepted, found := serverConnections.Load(connection.LocalAddr().(*net.TCPAddr).Port)
	if !found {
		return errors.New("the server has not accepted the connection")
	}
	return switchtest.CompareTCPCounts(connection, accepted.(net.Conn))
}

// runWithTraffic calls trace while vm1 sends traced. Afterwards the guests must have lost no packet of a healthy flow.
func (c *cloud) runWithTraffic(name string, traced tracedFlow, trace func()) {
	started := c.startClient(traced)
	defer started.connection.Close()
	trace()
	if started.stopSending(); traced.isLossless() {
		switchtest.ExpectNoGuestLoss(c, name, started.compareCounts)
	}
}
