package collector

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxReadyLinkCount bounds the links that one iteration reads. epoll reports the others first in the next one.
const maxReadyLinkCount = 1024

// poller is the epoll instance of the connections to agents. No thread waits on it, so a message wakes none.
type poller struct {
	descriptor int
	switchIDs  map[int32]string
	hangups    *hangupWatcher
	events     [maxReadyLinkCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	hangups, err := newHangupWatcher()
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	go hangups.run()
	return &poller{descriptor: descriptor, switchIDs: map[int32]string{}, hangups: hangups}, nil
}

func (p *poller) close() { _, _ = unix.Close(p.descriptor), p.hangups.file.Close() }

// add makes poll report switchID while descriptor is readable.
func (p *poller) add(descriptor int, switchID string) error {
	p.switchIDs[int32(descriptor)] = switchID
	event := &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	return errors.Join(os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, event)), p.hangups.add(descriptor))
}

// remove must precede the closing of descriptor, which a child process may share between its fork and its exec.
func (p *poller) remove(descriptor int) {
	delete(p.switchIDs, int32(descriptor))
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only if add has failed.
}

// poll calls handle for readable connections without waiting, and reports whether there may be more.
func (p *poller) poll(handle func(switchID string)) (hasMore bool, err error) {
	// unix.EpollWait was rejected: a call that may block wakes the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), maxReadyLinkCount, 0, 0, 0)
	if errno != 0 {
		return false, os.NewSyscallError("epoll_pwait", errno)
	}
	for _, event := range p.events[:count] {
		handle(p.switchIDs[event.Fd])
	}
	return count == maxReadyLinkCount, nil
}
