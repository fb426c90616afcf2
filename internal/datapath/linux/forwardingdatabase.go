package linux

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// relistInterval separates the listings of a forwarding database whose entries keep changing meanwhile.
const relistInterval = 5 * time.Second

type forwardingKey struct {
	bridgeIndex int
	address     hardwareAddress
}

type forwardingEntry struct{ vlan, portIndex int }

// forwardingDatabase mirrors the entries of the Linux bridges. The kernel's lookup needs the frame's VLAN, which no event has, and a
// listing takes time in proportion to the entries. So it lists them once, and then reads the kernel's notifications.
type forwardingDatabase struct {
	// socket is nil before the first call of findPort, and after one that failed.
	socket  *nl.NetlinkSocket
	buffer  []byte
	entries map[forwardingKey][]forwardingEntry
	// relistTime is 0 unless entries changed during the listing, which may then have skipped others.
	relistTime time.Duration
}

// findPort returns a port on which the bridge of key has its address in any VLAN, or 0.
func (f *forwardingDatabase) findPort(key forwardingKey, now time.Duration) (portIndex int, err error) {
	if f.socket != nil {
		// The socket overflows while no packet is marked.
		if _, err := f.readNotifications(); err != nil || (f.relistTime != 0 && now >= f.relistTime) {
			f.close()
		}
	}
	if f.socket == nil {
		if err := f.listEntries(now); err != nil {
			f.close()
			return 0, err
		}
	}
	if entries := f.entries[key]; len(entries) > 0 {
		return entries[len(entries)-1].portIndex, nil
	}
	return 0, nil
}

func (f *forwardingDatabase) listEntries(now time.Duration) (err error) {
	const socketBufferBytes, maxMessageBytes = 4 << 20, 1 << 16
	if f.socket, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_NEIGH); err != nil {
		return err
	}
	_ = f.socket.SetReceiveBufferSize(socketBufferBytes, true) // A buffer that overflows gives an error.
	listed, err := netlink.NeighList(0, unix.AF_BRIDGE)
	if err != nil {
		return err
	}
	f.entries, f.buffer, f.relistTime = map[forwardingKey][]forwardingEntry{}, make([]byte, maxMessageBytes), 0
	for index := range listed {
		f.applyChange(&listed[index], true)
	}
	hasChanges, err := f.readNotifications()
	if hasChanges {
		f.relistTime = now + relistInterval
	}
	return err
}

func (f *forwardingDatabase) readNotifications() (hasChanges bool, err error) {
	for {
		size, _, err := unix.Recvfrom(f.socket.GetFd(), f.buffer, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return hasChanges, nil
		} else if err != nil {
			return false, err
		}
		messages, err := syscall.ParseNetlinkMessage(f.buffer[:size])
		if err != nil {
			return false, err
		}
		for _, message := range messages {
			if len(message.Data) < unix.SizeofNdMsg || message.Data[0] != unix.AF_BRIDGE {
				continue
			}
			entry, err := netlink.NeighDeserialize(message.Data)
			if err != nil {
				return false, err
			}
			hasChanges = true
			f.applyChange(entry, message.Header.Type == unix.RTM_NEWNEIGH)
		}
	}
}

// applyChange adds, replaces or deletes changed. An entry without a master is that of a port's own driver.
func (f *forwardingDatabase) applyChange(changed *netlink.Neigh, exists bool) {
	if changed.MasterIndex == 0 || len(changed.HardwareAddr) != len(hardwareAddress{}) {
		return
	}
	key := forwardingKey{changed.MasterIndex, hardwareAddress(changed.HardwareAddr)}
	entries := slices.DeleteFunc(f.entries[key], func(entry forwardingEntry) bool { return entry.vlan == changed.Vlan })
	if exists {
		entries = append(entries, forwardingEntry{changed.Vlan, changed.LinkIndex})
	}
	if f.entries[key] = entries; len(entries) == 0 {
		delete(f.entries, key)
	}
}

func (f *forwardingDatabase) close() {
	if f.socket != nil {
		f.socket.Close()
		f.socket = nil
	}
}
