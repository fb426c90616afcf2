package linux

import (
	"errors"
	"fmt"
	"maps"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// linkStates follows which interfaces are down. It reads the kernel's notifications, so it also learns of an outage between two calls.
type linkStates struct {
	// socket is nil before the first call of listDownLinks, and after one that failed.
	socket *nl.NetlinkSocket
	isDown map[uint32]bool
	buffer []byte
}

func isLinkDown(flags uint32) bool { return ^flags&(unix.IFF_RUNNING|unix.IFF_LOWER_UP) != 0 }

// listDownLinks returns the indexes of the interfaces that have been down, or without a carrier, since the previous call. After an
// error that period is unknown.
func (s *linkStates) listDownLinks() (wasDown map[uint32]bool, err error) {
	if s.socket != nil {
		if wasDown, err = s.readNotifications(); err == nil {
			return wasDown, nil
		}
		s.close()
	}
	if err := errors.Join(err, s.subscribe()); err != nil {
		return nil, fmt.Errorf("follow the states of the interfaces: %w", err)
	}
	return maps.Clone(s.isDown), nil
}

func (s *linkStates) subscribe() (err error) {
	const socketBufferBytes, maxMessageBytes = 4 << 20, 1 << 16
	if s.socket, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK); err != nil {
		return err
	}
	_ = s.socket.SetReceiveBufferSize(socketBufferBytes, true) // A buffer that overflows gives an error.
	links, err := listLinks()
	if err != nil {
		s.close()
		return err
	}
	s.isDown, s.buffer = map[uint32]bool{}, make([]byte, maxMessageBytes)
	for _, link := range links {
		if isLinkDown(link.Attrs().RawFlags) {
			s.isDown[uint32(link.Attrs().Index)] = true
		}
	}
	return nil
}

func (s *linkStates) readNotifications() (map[uint32]bool, error) {
	wasDown := maps.Clone(s.isDown)
	for {
		size, _, err := unix.Recvfrom(s.socket.GetFd(), s.buffer, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return wasDown, nil
		} else if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(s.buffer[:size])
		if err != nil {
			return nil, err
		}
		for _, message := range messages {
			if len(message.Data) < unix.SizeofIfInfomsg {
				continue
			}
			link := nl.DeserializeIfInfomsg(message.Data)
			switch index := uint32(link.Index); {
			case link.Family != unix.AF_UNSPEC:
			case message.Header.Type == unix.RTM_NEWLINK && isLinkDown(link.Flags):
				s.isDown[index], wasDown[index] = true, true
			default:
				delete(s.isDown, index)
			}
		}
	}
}

func (s *linkStates) close() {
	if s.socket != nil {
		s.socket.Close()
		s.socket = nil
	}
}
