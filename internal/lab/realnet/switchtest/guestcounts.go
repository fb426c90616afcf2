package switchtest

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// deliveryTimeout bounds the wait for the last packets of a guest that has stopped sending.
const deliveryTimeout = 30 * time.Second

// ExpectNoGuestLoss fails the test unless compareCounts succeeds within deliveryTimeout.
func ExpectNoGuestLoss(t testing.TB, flowName string, compareCounts func() error) {
	t.Helper()
	err := compareCounts()
	for deadline := time.Now().Add(deliveryTimeout); err != nil && time.Now().Before(deadline); err = compareCounts() {
		time.Sleep(20 * time.Millisecond)
	}
	if err != nil {
		t.Errorf("%s: the guests have lost packets: %v", flowName, err)
	}
}

// ReadTCPInfo returns the kernel's state of connection, a *net.TCPConn.
func ReadTCPInfo(connection net.Conn) (info *unix.TCPInfo, err error) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlError, err)
}

// CompareTCPCounts returns an error unless each end of a connection has received as many segments with data as the other has sent.
// Both counts include retransmissions.
func CompareTCPCounts(client, server net.Conn) error {
	clientInfo, clientError := ReadTCPInfo(client)
	serverInfo, serverError := ReadTCPInfo(server)
	if err := errors.Join(clientError, serverError); err != nil {
		return err
	}
	if serverInfo.Data_segs_in != clientInfo.Data_segs_out || clientInfo.Data_segs_in != serverInfo.Data_segs_out {
		return fmt.Errorf("the server has received %d of %d segments, and the client %d of %d",
			serverInfo.Data_segs_in, clientInfo.Data_segs_out, clientInfo.Data_segs_in, serverInfo.Data_segs_out)
	}
	return nil
}

// routeCounts has the datagrams of a route that have been sent to the switch, and those that have come out of it.
type routeCounts struct{ sent, received atomic.Int64 }

// findCounts returns nil unless frame begins a datagram of a route that delivers its packets.
func (r *Rig) findCounts(frame []byte) *routeCounts {
	var parsed packet.Frame
	if parsed.Parse(frame) != nil || !parsed.Flow.Source.Is4() {
		return nil
	}
	switch route := conformance.Route(parsed.Flow.DestinationPort); {
	case route == conformance.ToPort && parsed.Flow.Destination == route.GetFlow().Destination:
		return &r.toPort
	case route == conformance.ToTunnel:
		return &r.toTunnel
	}
	return nil
}

// CountSent notes that a guest or a peer sends frame to the switch. SendFromTunnel calls it.
func (r *Rig) CountSent(frame []byte) {
	if counts := r.findCounts(frame); counts != nil {
		counts.sent.Add(1)
	}
}

// AllowLoss exempts a test whose own fault or route keeps packets of conformance.ToPort or conformance.ToTunnel from their
// receiver from CompareCountsAtEnd.
func (r *Rig) AllowLoss() { r.isLossAllowed.Store(true) }

// CompareCountsAtEnd makes the test fail unless each datagram of conformance.ToPort and conformance.ToTunnel arrives.
func (r *Rig) CompareCountsAtEnd(t testing.TB) {
	t.Cleanup(func() {
		if t.Failed() || r.isLossAllowed.Load() {
			return
		}
		for name, counts := range map[string]*routeCounts{"ToPort": &r.toPort, "ToTunnel": &r.toTunnel} {
			ExpectNoGuestLoss(t, name, func() error {
				if receivedCount, sentCount := counts.received.Load(), counts.sent.Load(); receivedCount < sentCount {
					return fmt.Errorf("%d of %d datagrams have arrived", receivedCount, sentCount)
				}
				return nil
			})
		}
	})
}
