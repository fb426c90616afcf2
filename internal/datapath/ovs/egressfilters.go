package ovs

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// readLinks reads the statistics of the interfaces, and which ports can have a filter whose drops those do not count.
func (a *adapter) readLinks() error {
	if err := a.links.ReadLinks(a.clock); err != nil {
		return err
	}
	prefixes := listEgressChainInterfaces()
	a.portSends.isFiltered = map[int]bool{}
	for _, p := range a.ports {
		if a.links.HasClsactQdisc(p.interfaceIndex) || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(p.interfaceName, prefix) }) {
			a.portSends.isFiltered[p.interfaceIndex] = true
		}
	}
	return nil
}

// listEgressChainInterfaces returns the names, or their prefixes, of the interfaces with an nftables egress chain. It
// returns the empty prefix if they are unknown.
func listEgressChainInterfaces() (prefixes []string) {
	const egressHook, devicesAttribute = 1, 4 // NF_NETDEV_EGRESS and NFTA_HOOK_DEVS
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|unix.NFT_MSG_GETCHAIN, unix.NLM_F_DUMP)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: unix.NFPROTO_NETDEV})
	chains, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EINVAL) {
		return nil // The kernel has no nftables.
	} else if err != nil {
		return []string{""}
	}
	for _, chain := range chains {
		hook := findAttribute(chain[nl.SizeofNfgenmsg:], unix.NFTA_CHAIN_HOOK)
		if number := findAttribute(hook, unix.NFTA_HOOK_HOOKNUM); len(number) != 4 || binary.BigEndian.Uint32(number) != egressHook {
			continue
		}
		devices, _ := nl.ParseRouteAttr(findAttribute(hook, devicesAttribute)) // The kernel's messages are well formed.
		for _, device := range devices {
			prefixes = append(prefixes, unix.ByteSliceToString(device.Value))
		}
	}
	return prefixes
}

// findAttribute returns the value of the netlink attribute with attributeType in data, or nil.
func findAttribute(data []byte, attributeType uint16) []byte {
	attributes, _ := nl.ParseRouteAttr(data) // The kernel's messages are well formed.
	for _, attribute := range attributes {
		if attribute.Attr.Type&nl.NLA_TYPE_MASK == attributeType {
			return attribute.Value
		}
	}
	return nil
}
