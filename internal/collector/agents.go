package collector

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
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
		ctx, cancel := context.WithTimeout(c.ctx, engine.HandshakeTimeout)
		defer cancel()
		var dialled *connection
		err := c.checkCertificate()
		if err == nil {
			dialled, err = dialConnection(ctx, *c.config.Dialer, address, c.config.Credentials.ResumingAgentClientConfig(switchID))
		}
		c.loop.post(func() {
			if err != nil {
				c.engine.HandleDial(switchID, nil, classifyDialError(err))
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
		c.engine.FailConnection(switchID, adopted, tracer.NewLocalError(err))
	}
}

// checkCertificate returns a tracer.LocalError if the collector's certificate has expired, so that every agent refuses it.
func (c *Collector) checkCertificate() error {
	if expiry := c.config.Credentials.Expiry(); time.Now().After(expiry) {
		return tracer.NewLocalError(fmt.Errorf("the certificate of collector %s expired at %s", c.config.Credentials.Identity().Name, expiry.UTC().Format(time.RFC3339)))
	}
	return nil
}

// computeMaxSocketCount returns engine.Config.MaxSocketCount. It leaves descriptors for controllers, metrics and certificates.
func computeMaxSocketCount() int {
	const reservedCount = 256
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || limit.Cur > math.MaxInt32 {
		return 0
	}
	return int(limit.Cur - min(reservedCount, limit.Cur/4))
}

// classifyDialError returns err as a tracer.LocalError if the collector has run out of descriptors, memory or local ports.
func classifyDialError(err error) error {
	switch errno, _ := errors.AsType[unix.Errno](err); errno {
	case unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS, unix.EADDRNOTAVAIL, unix.EADDRINUSE:
		return tracer.NewLocalError(err)
	}
	return err
}

// growStack gives the goroutine a stack of 16 KiB while it has no frames to copy. A handshake would otherwise double it
// three times, which took 3% of a collector's CPU.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}
