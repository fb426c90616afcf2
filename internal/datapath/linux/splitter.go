package linux

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// The interfaces of the splitter. The last two are a veth pair, whose peer only gives the output a carrier.
const splitterName, splitterOutputName, splitterPeerName = "hoptrace-split", "hoptrace-out", "hoptrace-peer"

// splitter is the interfaces in which the programs split a TCP buffer, so that one segment can take a compact mark.
type splitter struct {
	// index is that of the hooks.Splitter, and is 0 while that does not exist.
	index    int
	attached []*hooks.Interface
	queues   queueGuard
	warning  warning
}

func isSplitterLink(link netlink.Link) bool {
	return slices.Contains([]string{splitterName, splitterOutputName, splitterPeerName}, link.Attrs().Name)
}

// refreshSplitter lets TCP buffers take marks while the splitter works and the queues of the underlay interfaces among roles
// have room for their segments.
func (d *datapath) refreshSplitter(roles map[netlink.Link]hooks.Role) {
	s := &d.splitter
	var err error
	var maxQueueLength uint32
	if !s.isRunning() {
		d.removeSplitter()
		err = s.create(d.hooks)
	}
	if err == nil {
		maxQueueLength, err = s.queues.checkUnderlays(roles)
	}
	if err == nil {
		d.hooks.SetSplitter(s.index, maxQueueLength)
	} else {
		d.hooks.SetSplitter(0, 0)
	}
	s.warning.report(context.Background(), d.logger, "TCP buffers of several segments take no marks", err)
}

// isRunning reports whether the interfaces exist with their programs, and pass packets on.
func (s *splitter) isRunning() bool {
	isDown := func(name string) bool {
		link, err := netlink.LinkByName(name)
		return err != nil || link.Attrs().Flags&net.FlagRunning == 0 || (name == splitterName && link.Attrs().Index != s.index)
	}
	return s.index != 0 && !isDown(splitterName) && !isDown(splitterOutputName) &&
		!slices.ContainsFunc(s.attached, func(attached *hooks.Interface) bool { return !attached.IsAttached() })
}

// addSplitterLink adds the interface that passes each packet to output in the same call. That is a macvlan interface, or a bridge
// if the kernel lacks that driver.
func addSplitterLink(output netlink.Link) (netlink.Link, error) {
	attributes := netlink.LinkAttrs{Name: splitterName, MTU: output.Attrs().MTU, TxQLen: 0}
	macvlan := &netlink.Macvlan{LinkAttrs: attributes, Mode: netlink.MACVLAN_MODE_PRIVATE}
	macvlan.ParentIndex = output.Attrs().Index
	if err := netlink.LinkAdd(macvlan); !errors.Is(err, unix.EOPNOTSUPP) {
		return macvlan, err
	}
	bridge := &netlink.Bridge{LinkAttrs: attributes, MulticastSnooping: new(false)}
	if err := netlink.LinkAdd(bridge); err != nil {
		return nil, err
	}
	return bridge, errors.Join(netlink.LinkSetMaster(output, bridge), netlink.LinkSetLearning(output, false))
}

// create adds the interfaces and their programs. After a failure, removeSplitter deletes those that exist.
func (s *splitter) create(programs *hooks.Hooks) error {
	output := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: splitterOutputName, MTU: math.MaxUint16}, PeerName: splitterPeerName}
	if err := netlink.LinkAdd(output); err != nil {
		return fmt.Errorf("add the veth interface %s: %w", splitterOutputName, err)
	}
	upper, err := addSplitterLink(output)
	if err != nil {
		return fmt.Errorf("add the interface %s: %w", splitterName, err)
	}
	for link, role := range map[netlink.Link]hooks.Role{upper: hooks.Splitter, output: hooks.SplitterOutput} {
		attached, err := programs.Attach(link.Attrs().Index, role)
		if err != nil {
			return fmt.Errorf("attach the programs to %s: %w", link.Attrs().Name, err)
		}
		s.attached = append(s.attached, attached)
	}
	err = netlink.LinkSetGSOMaxSegs(upper, 1)
	for _, link := range []netlink.Link{&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: splitterPeerName}}, output, upper} {
		_ = netlink.LinkSetIP6AddrGenMode(link, nl.IN6_ADDR_GEN_MODE_NONE) // The kernel may lack IPv6.
		err = errors.Join(err, netlink.LinkSetARPOff(link), netlink.LinkSetUp(link))
	}
	if s.index = upper.Attrs().Index; err == nil && !s.isRunning() {
		err = errors.New("it has no carrier yet")
	}
	if err != nil {
		return fmt.Errorf("start the interface %s: %w", splitterName, err)
	}
	return nil
}

// removeSplitter deletes the interfaces, also those that a killed agent has left.
func (d *datapath) removeSplitter() {
	s := &d.splitter
	if d.hooks.SetSplitter(0, 0); s.index != 0 {
		_ = d.hooks.WaitForPrograms() // The next round reports a failure.
	}
	for _, attached := range s.attached {
		attached.Close()
	}
	s.index, s.attached = 0, nil
	for _, name := range []string{splitterName, splitterOutputName} {
		if link, err := netlink.LinkByName(name); err == nil {
			_ = netlink.LinkDel(link) // If it remains, create fails and says so.
		}
	}
}
