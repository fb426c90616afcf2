package collector

import (
	"context"
	"errors"
	"runtime"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
)

var errRevokedAgent = errors.New("the key of the switch is revoked")

// agentConnection is a connection that the poller and the revocation monitor watch until it is closed.
type agentConnection struct {
	*connection
	poller         *poller
	stopMonitoring func()
}

func (a *agentConnection) Close() {
	a.poller.remove(a.socket.descriptor)
	a.stopMonitoring()
	a.connection.Close()
}

// startDial is engine.Config.Dial.
func (c *Collector) startDial(switchID, address string) {
	c.tasks.Go(func() {
		growStack()
		ctx, cancel := context.WithTimeout(c.ctx, engine.DialTimeout)
		defer cancel()
		dialled, err := dialConnection(ctx, c.config.Dialer, address, c.config.Credentials.ResumingAgentClientConfig(switchID))
		c.loop.post(func() {
			if err != nil {
				c.engine.HandleDial(switchID, nil, err)
			} else {
				c.adoptConnection(switchID, dialled)
			}
		})
	})
}

func (c *Collector) adoptConnection(switchID string, dialled *connection) {
	adopted := &agentConnection{connection: dialled, poller: c.poller}
	adopted.stopMonitoring = c.config.Credentials.AfterRevocation(dialled.secured.ConnectionState().PeerCertificates[0], func() {
		c.loop.post(func() { c.engine.FailConnection(switchID, adopted, errRevokedAgent) })
	})
	c.engine.HandleDial(switchID, adopted, nil)
	if err := c.poller.add(dialled.socket.descriptor, switchID); err != nil {
		c.engine.FailConnection(switchID, adopted, err)
	}
}

// growStack gives the goroutine a stack of 16 KiB while it has no frames to copy. A handshake would otherwise double it
// three times, which took 3% of a collector's CPU.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}
