package bpf

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
)

// makeQdiscAttributes returns those of the clsact or the ingress qdisc of an interface, which has at most one of them.
func makeQdiscAttributes(interfaceIndex int) netlink.QdiscAttrs {
	return netlink.QdiscAttrs{LinkIndex: interfaceIndex, Handle: netlink.MakeHandle(0xFFFF, 0), Parent: netlink.HANDLE_CLSACT}
}

// removeClsact deletes the clsact qdisc of an interface, unless that has a shared block, or a filter other than the eBPF
// filters with one of ownNames.
func removeClsact(interfaceIndex int, ownNames ...string) (isRemoved bool, err error) {
	device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: interfaceIndex}}
	qdiscs, qdiscError := netlink.QdiscList(device)
	ingressFilters, ingressError := netlink.FilterList(device, uint32(Ingress))
	egressFilters, egressError := netlink.FilterList(device, uint32(Egress))
	if err := errors.Join(qdiscError, ingressError, egressError); err != nil {
		return false, fmt.Errorf("list the qdiscs and the tc filters: %w", err)
	}
	hasUnsharedClsact := slices.ContainsFunc(qdiscs, func(qdisc netlink.Qdisc) bool {
		block := qdisc.Attrs().IngressBlock
		return qdisc.Type() == "clsact" && (block == nil || *block == 0)
	})
	hasOtherFilter := slices.ContainsFunc(slices.Concat(ingressFilters, egressFilters), func(filter netlink.Filter) bool {
		program, isProgram := filter.(*netlink.BpfFilter)
		return !isProgram || !slices.Contains(ownNames, program.Name)
	})
	if !hasUnsharedClsact || hasOtherFilter {
		return false, nil
	}
	if err := netlink.QdiscDel(&netlink.Clsact{QdiscAttrs: makeQdiscAttributes(interfaceIndex)}); err != nil {
		return false, fmt.Errorf("delete the clsact qdisc: %w", err)
	}
	return true, nil
}

// ReplaceClsact replaces the clsact qdisc of an interface by an empty ingress qdisc, if it has no filters but the eBPF
// filters with one of ownNames. AttachFilter cannot add a clsact qdisc again while the ingress qdisc exists.
func ReplaceClsact(interfaceIndex int, ownNames ...string) (isRemoved bool, err error) {
	if isRemoved, err = removeClsact(interfaceIndex, ownNames...); !isRemoved {
		return false, err
	}
	if err := netlink.QdiscAdd(&netlink.Ingress{QdiscAttrs: makeQdiscAttributes(interfaceIndex)}); err != nil {
		return true, fmt.Errorf("add an ingress qdisc: %w", err)
	}
	return true, nil
}
