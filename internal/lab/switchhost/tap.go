package switchhost

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// TapPort connects Port of Switch to a real guest, through a new TAP device with the name Interface. The device is
// created in the network namespace of the process, and may be moved to another. The switch routes and answers no ARP
// request, so all guests must have ARP off and one hardware address.
type TapPort struct {
	Switch    string `json:"switch"`
	Port      string `json:"port"`
	Interface string `json:"interface"`
}

func (f *fleet) openTapPorts(ports []TapPort) error {
	for index, port := range ports {
		s := f.switches[port.Switch]
		if s == nil {
			return fmt.Errorf("tap_ports[%d] has the switch %q, which this process does not run", index, port.Switch)
		}
		if err := s.openTapPort(port); err != nil {
			return fmt.Errorf("create the TAP device %q: %w", port.Interface, err)
		}
	}
	return nil
}

func (s *hostedSwitch) openTapPort(port TapPort) error {
	request, err := unix.NewIfreq(port.Interface)
	if err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	s.worker.fleet.ownDescriptor(descriptor)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	if s.tapDescriptors == nil {
		s.tapDescriptors = map[string]int{}
	}
	s.tapDescriptors[port.Port] = descriptor
	_, err = s.worker.register(descriptor, func() bool { return !s.isStalled() && s.receiveFrames(descriptor, port.Port) })
	return err
}

// receiveFrames forwards up to receiveBatchSize frames of a guest, and reports whether more may wait.
func (s *hostedSwitch) receiveFrames(descriptor int, portName string) (hasBacklog bool) {
	buffer := s.worker.batch.buffers[0][:]
	for range receiveBatchSize {
		size, err := unix.Read(descriptor, buffer)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				s.worker.fail(fmt.Errorf("read the TAP device of port %q: %w", portName, err))
			}
			return false
		}
		_ = s.ReceiveFromPort(portName, buffer[:size]) // The switch counts a frame that is not IP.
	}
	return true
}

// deliverToTap hands frame to the guest's kernel, which refuses it only while the guest's interface is down.
func (s *hostedSwitch) deliverToTap(descriptor int, frame []byte) {
	s.worker.descriptorMutex.RLock()
	defer s.worker.descriptorMutex.RUnlock()
	if !s.worker.isClosed {
		_, _ = unix.Write(descriptor, frame)
	}
}

// findPeer returns the switch that sends from source, or "". A peer on the standard ports may use any source port, as
// real tunnel endpoints do.
func (f *fleet) findPeer(source netip.AddrPort) string {
	if id, found := f.peers[source]; found {
		return id
	}
	return f.peers[netip.AddrPortFrom(source.Addr(), packet.GenevePort)]
}
