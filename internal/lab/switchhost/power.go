package switchhost

import (
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
)

// silence holds the TCP sockets of a switch without power. Their filters discard every segment, so that a collector's
// dials and connections time out, where those to a killed process are reset at once.
type silence struct {
	mutex              sync.Mutex // Guards the fields below.
	isListenerFiltered bool
	// connections stay open until the power returns, because closing them sends a FIN.
	connections []*os.File
}

// discardSegments makes the kernel discard all that arrives for the socket descriptor.
func discardSegments(descriptor int) error {
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
}

// schedulePowerLoss updates the sockets of switches at the start and at the end of fault.
func (f *fleet) schedulePowerLoss(fault *faults.Fault, switches []*hostedSwitch) {
	reconcileSwitches := func() {
		for _, s := range switches {
			s.worker.post(s.reconcilePower)
		}
	}
	f.clock.AfterFunc(fault.Start-f.clock.Now(), reconcileSwitches)
	if fault.End != 0 {
		f.clock.AfterFunc(fault.End-f.clock.Now(), reconcileSwitches)
	}
}

// reconcilePower makes the sockets match the faults that are active now. Only s.worker may call it.
func (s *hostedSwitch) reconcilePower() {
	s.silence.mutex.Lock()
	defer s.silence.mutex.Unlock()
	isPoweredOff := s.injector.IsPoweredOff()
	switch {
	case isPoweredOff == s.silence.isListenerFiltered:
	case isPoweredOff:
		s.worker.fail(discardSegments(s.listener))
	default:
		s.worker.fail(unix.SetsockoptInt(s.listener, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}
	if s.silence.isListenerFiltered = isPoweredOff; !isPoweredOff {
		s.worker.fail(s.silence.closeConnectionsLocked())
	}
}

func (s *silence) closeConnectionsLocked() (err error) {
	for _, file := range s.connections {
		err = errors.Join(err, file.Close())
	}
	s.connections = nil
	return err
}

// silenceConnection closes connection without a word to its peer if the switch has no power, and otherwise does nothing.
func (s *hostedSwitch) silenceConnection(connection *net.TCPConn) error {
	s.silence.mutex.Lock()
	defer s.silence.mutex.Unlock()
	if !s.injector.IsPoweredOff() {
		return nil
	}
	file, err := connection.File()
	if err != nil {
		return err
	}
	s.silence.connections = append(s.silence.connections, file)
	return errors.Join(connection.Close(), discardSegments(int(file.Fd())))
}

// poweredConnection is a collector's connection that a power loss ends silently.
type poweredConnection struct {
	agent.Connection
	owner  *hostedSwitch
	socket *net.TCPConn
}

// Close implements agent.Connection.
func (c poweredConnection) Close() error {
	return errors.Join(c.owner.silenceConnection(c.socket), c.Connection.Close())
}
