package linux

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// defaultLifetime is the outer TTL of a tunnel that has none configured.
	defaultLifetime = 64
	// keyExpiryInterval separates two deletions of the expired keys of compact marks.
	keyExpiryInterval = 5 * time.Second
)

// listTunnelPorts describes the UDP ports of the tunnel interfaces among roles. A port carries compact marks only if all its
// interfaces can.
func listTunnelPorts(roles map[netlink.Link]hooks.Role) (map[uint16]hooks.TunnelPort, error) {
	ports := map[uint16]hooks.TunnelPort{}
	for link, role := range roles {
		if role != hooks.Tunnel && role != hooks.PlainTunnel {
			continue
		}
		number, port, inheritanceAttribute := uint16(hooks.GenevePort), hooks.TunnelPort{Link: uint8(pb.Link_geneve)}, uint16(0)
		switch tunnel := link.(type) {
		case *netlink.Geneve:
			number, port.OrdinaryLifetime, inheritanceAttribute = tunnel.Dport, tunnel.Ttl, unix.IFLA_GENEVE_TTL_INHERIT
		case *netlink.Vxlan:
			number, port.OrdinaryLifetime, inheritanceAttribute = uint16(tunnel.Port), uint8(tunnel.TTL), unix.IFLA_VXLAN_TTL_INHERIT
			if role == hooks.PlainTunnel {
				port.Link = uint8(pb.Link_vxlan)
			}
		}
		// With an inherited TTL, a tenant could set the mark.
		inheritsLifetime, err := hasLinkFlag(link, inheritanceAttribute)
		if err != nil {
			return nil, err
		}
		port.OrdinaryLifetime = cmp.Or(port.OrdinaryLifetime, defaultLifetime)
		if inheritsLifetime || !hooks.CanCarryCompactMarks(port.OrdinaryLifetime) {
			port.OrdinaryLifetime = 0
		}
		if earlier, found := ports[number]; found {
			port.OrdinaryLifetime = min(port.OrdinaryLifetime, earlier.OrdinaryLifetime)
		}
		ports[number] = port
	}
	return ports, nil
}

// findAttribute returns the value at the end of path in attributes, which are nested netlink attributes, or nil.
func findAttribute(attributes []byte, path ...uint16) []byte {
	for _, kind := range path {
		parsed, _ := nl.ParseRouteAttr(attributes) // The kernel's messages are well-formed.
		attributes = nil
		for _, attribute := range parsed {
			if attribute.Attr.Type&nl.NLA_TYPE_MASK == kind {
				attributes = attribute.Value
			}
		}
	}
	return attributes
}

// hasLinkFlag reports whether the driver of link has the attribute kind, with a value other than 0. Package netlink omits some.
func hasLinkFlag(link netlink.Link, kind uint16) (bool, error) {
	request, message := nl.NewNetlinkRequest(unix.RTM_GETLINK, 0), nl.NewIfInfomsg(unix.AF_UNSPEC)
	message.Index = int32(link.Attrs().Index)
	request.AddData(message)
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil || len(replies) == 0 {
		return false, fmt.Errorf("read the attributes of %s: %w", link.Attrs().Name, cmp.Or(err, error(unix.ENODATA)))
	}
	value := findAttribute(replies[0][message.Len():], unix.IFLA_LINKINFO, unix.IFLA_INFO_DATA, kind)
	return len(value) > 0 && value[0] != 0, nil
}

// runKeyExpiry deletes the expired keys of compact marks until ctx ends.
func (d *datapath) runKeyExpiry(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(keyExpiryInterval):
		}
		if err := d.hooks.DeleteExpiredCompactKeys(d.clock.Now()); err != nil {
			return err
		}
	}
}
