package linux

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
)

// Open vSwitch creates these interfaces for its datapaths. The user-space one reads its ports from promiscuous packet sockets.
const kernelDatapathName, userSpaceDatapathName = "ovs-system", "ovs-netdev"

func refuseHost(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ovn.ErrUnsupportedHost, fmt.Sprintf(format, arguments...))
}

func refuseOffload(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ovn.ErrOffload, fmt.Sprintf(format, arguments...))
}

// lockNamespace fails while another agent runs in this network namespace. Each would take the other's slot numbers in
// skb->mark for its own. The name of an abstract socket belongs to the namespace, and is free once its process has ended.
// A child that a killed agent was starting holds it until its exec, so a name in use is tried again for lockTimeout.
func lockNamespace() (io.Closer, error) {
	const lockName, lockTimeout, retryInterval = "@hoptrace-agent-linux", 2 * time.Second, 20 * time.Millisecond
	lock, err := net.ListenPacket("unixgram", lockName)
	for deadline := time.Now().Add(lockTimeout); errors.Is(err, unix.EADDRINUSE) && time.Now().Before(deadline); {
		time.Sleep(retryInterval)
		lock, err = net.ListenPacket("unixgram", lockName)
	}
	if err != nil {
		return nil, fmt.Errorf("another Linux agent may be running in this network namespace; stop it first: %w", err)
	}
	return lock, nil
}

// assignRoles returns the role of each link that has one, or why the hooks would miss packets of this host.
func (c *config) assignRoles(links []netlink.Link, described topology, layout linkLayout) (map[netlink.Link]hooks.Role, error) {
	roles := map[netlink.Link]hooks.Role{}
	for _, link := range links {
		name := link.Attrs().Name
		_, isPort := described.ports[name]
		geneve, isGeneve := link.(*netlink.Geneve)
		switch isUnderlay := slices.Contains(c.underlayInterfaces, name); {
		case isUnderlay && isPort:
			return nil, refuseHost("%s is both an underlay interface and a port", name)
		case isUnderlay:
			roles[link] = hooks.Underlay
		case isPort && len(layout.lowerIndexes[uint32(link.Attrs().Index)]) > 0:
			roles[link] = hooks.StackedPort
		case isPort:
			roles[link] = hooks.Port
		case isGeneve && geneve.FlowBased || slices.Contains(c.tunnelInterfaces, name):
			roles[link] = hooks.Tunnel
		case isOverlayTunnel(link, links, described):
			roles[link] = hooks.PlainTunnel
		}
		if attributes := link.Attrs(); roles[link] != 0 && attributes.MasterIndex == 0 && attributes.Promisc > 0 && hasLink(links, userSpaceDatapathName) {
			return nil, refuseOffload("%s is a port of a user-space datapath of Open vSwitch, whose packets bypass the kernel's hooks", name)
		}
		if err := checkLink(link, roles[link]); err != nil {
			return nil, err
		}
		if roles[link] != 0 {
			if err := checkMasters(link, links); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range c.underlayInterfaces {
		if !hasLink(links, name) {
			return nil, refuseHost("--underlay-interface %s does not exist", name)
		}
	}
	return roles, nil
}

func hasLink(links []netlink.Link, name string) bool {
	return slices.ContainsFunc(links, func(link netlink.Link) bool { return link.Attrs().Name == name })
}

func checkLink(link netlink.Link, role hooks.Role) error {
	attributes := link.Attrs()
	switch {
	// Only with GPE has a VXLAN interface no Ethernet header.
	case link.Type() == "vxlan" && attributes.EncapType != "ether":
		return refuseHost("%s is a VXLAN-GPE interface, whose marks the hooks do not read", attributes.Name)
	case role == 0:
	case role.IsPort() && slices.Contains([]string{"macvtap", "ipvtap"}, link.Type()):
		return refuseHost("the port %s has the type %s, on which the hooks would take a guest's packets for those to it", attributes.Name, link.Type())
	case attributes.EncapType != "ether":
		return refuseHost("%s has the link type %s, expected Ethernet", attributes.Name, attributes.EncapType)
	case attributes.Xdp != nil && attributes.Xdp.Attached:
		return refuseOffload("%s has an XDP program, which can drop or redirect packets before the hooks", attributes.Name)
	case role == hooks.Underlay && slices.Contains([]string{"bond", "team", "vlan", "bridge", "openvswitch"}, link.Type()):
		return refuseHost("--underlay-interface %s has the type %s, and a packet can be lost below it; give its physical interfaces", attributes.Name, link.Type())
	case role == hooks.Tunnel:
		// The kernel keeps changed tunnel metadata in one buffer for each CPU, so a queued packet would get that of a later one.
		qdiscs, err := netlink.QdiscList(link)
		if index := slices.IndexFunc(qdiscs, func(qdisc netlink.Qdisc) bool {
			return !slices.Contains([]string{"noqueue", "noop", "clsact", "ingress"}, qdisc.Type())
		}); index >= 0 {
			return refuseHost("the tunnel interface %s has the qdisc %s, expected noqueue", attributes.Name, qdiscs[index].Type())
		}
		return err
	}
	return nil
}

// checkRoutingRules refuses a host on which the hooks' bits of skb->mark would change a packet's route.
func (c *config) checkRoutingRules() error {
	rules, err := netlink.RuleList(unix.AF_UNSPEC)
	for _, rule := range rules {
		if rule.Mask != nil && *rule.Mask&c.socketMarkMask != 0 {
			return refuseHost("routing rule %d matches fwmark %#x/%#x, which overlaps --skb-mark-mask %#x; narrow one of the masks", rule.Priority, rule.Mark, *rule.Mask, c.socketMarkMask)
		}
	}
	return err
}
