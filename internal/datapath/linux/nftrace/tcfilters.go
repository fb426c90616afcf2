package nftrace

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// actionAttributes and ematchAttributes have the attribute of each classifier that holds its actions and its extended
// matches. See linux/pkt_cls.h.
var (
	actionAttributes = map[string]uint16{"basic": 3, "bpf": 1, "cgroup": 1, "flow": 9, "flower": 3, "fw": 4, "matchall": 2, "route": 6, "u32": 7}
	ematchAttributes = map[string]uint16{"basic": 2, "cgroup": 3, "flow": 11}
)

func (f *MarkReaderFinder) readFilters() error {
	qdiscs, err := netlink.QdiscList(nil)
	var uses []markUse
	for _, qdisc := range qdiscs {
		parents, parentError := listFilterParents(qdisc)
		err = errors.Join(err, parentError)
		for _, parent := range parents {
			request := nl.NewNetlinkRequest(unix.RTM_GETTFILTER, unix.NLM_F_DUMP)
			request.AddData(&nl.TcMsg{Ifindex: int32(qdisc.Attrs().LinkIndex), Parent: parent})
			err = errors.Join(err, request.ExecuteIter(unix.NETLINK_ROUTE, unix.RTM_NEWTFILTER, func(data []byte) bool {
				attributes := parseAttributes(data[nl.SizeofTcMsg:])
				kind := unix.ByteSliceToString(attributes[nl.TCA_KIND])
				options, index := parseAttributes(attributes[nl.TCA_OPTIONS]), qdisc.Attrs().LinkIndex
				isOwn := kind == "bpf" && slices.Contains(f.OwnFilterNames, unix.ByteSliceToString(options[nl.TCA_BPF_NAME]))
				uses = appendUse(uses, fmt.Sprintf("a tc filter of kind %s on the interface with index %d", kind, index),
					findFilterUse(kind, nl.DeserializeTcMsg(data).Handle, options, f.SocketMarkMask, isOwn || slices.Contains(f.safeIndexes, index)))
				return true
			}))
		}
	}
	if err != nil {
		return fmt.Errorf("list the tc filters: %w", err)
	}
	f.filterUses, f.HasMirror = uses, slices.ContainsFunc(uses, func(use markUse) bool { return use.isMirror })
	return nil
}

// listFilterParents returns the handles under which qdisc can have filters.
func listFilterParents(qdisc netlink.Qdisc) ([]uint32, error) {
	handle := qdisc.Attrs().Handle
	switch {
	case qdisc.Type() == "clsact":
		return []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS}, nil
	case handle == 0:
		return nil, nil
	case qdisc.Type() != "htb" && qdisc.Type() != "hfsc":
		return []uint32{handle}, nil
	}
	classes, err := netlink.ClassList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: qdisc.Attrs().LinkIndex}}, handle)
	parents := []uint32{handle}
	// The filters of a leaf class never run.
	for _, class := range classes {
		if parent := class.Attrs().Parent; parent != netlink.HANDLE_ROOT && !slices.Contains(parents, parent) {
			parents = append(parents, parent)
		}
	}
	return parents, err
}

// findFilterUse analyzes a filter for the bits of mask. An eBPF program counts as a reader unless isProgramSafe.
func findFilterUse(kind string, handle uint32, options map[uint16][]byte, mask uint32, isProgramSafe bool) (use markUse) {
	// These are TCA_FLOW_KEYS, the bit of FLOW_KEY_MARK in it, and TCA_ACT_BPF_ID.
	const flowKeysAttribute, flowMarkBit, actionProgramAttribute = 1, 1 << 7, 9
	switch {
	case kind == "fw" && handle != 0 && decodeMask(options[nl.TCA_FW_MASK], 0)&mask != 0:
		use.addComparison(handle, mask, false)
	case kind == "u32" && options[nl.TCA_U32_MARK] != nil && decodeMask(options[nl.TCA_U32_MARK], markSize)&mask != 0:
		use.addComparison(decodeMask(options[nl.TCA_U32_MARK], 0), mask, false)
	case kind == "bpf":
		use.isReader = loadsMark(options[nl.TCA_BPF_OPS]) || (options[nl.TCA_BPF_ID] != nil && !isProgramSafe)
	case kind == "flow" && options[flowKeysAttribute] != nil && decodeMask(options[flowKeysAttribute], 0)&flowMarkBit != 0,
		ematchAttributes[kind] != 0 && options[ematchAttributes[kind]] != nil:
		use.isReader = true
	}
	for _, action := range iterateAttributes(options[actionAttributes[kind]]) {
		attributes := parseAttributes(action)
		switch name, parameters := unix.ByteSliceToString(attributes[nl.TCA_ACT_KIND]), parseAttributes(attributes[nl.TCA_ACT_OPTIONS]); {
		case name == "skbedit" && parameters[nl.TCA_SKBEDIT_MARK] != nil:
			use.mergedBits |= decodeMask(parameters[nl.TCA_SKBEDIT_MARK], 0)
		case name == "mirred":
			const modeOffset = 20 // That of eaction in struct tc_mirred.
			mode := netlink.MirredAct(decodeMask(parameters[nl.TCA_MIRRED_PARMS], modeOffset))
			use.isMirror = use.isMirror || mode == netlink.TCA_EGRESS_MIRROR || mode == netlink.TCA_INGRESS_MIRROR
		case name == "bpf":
			use.isReader = use.isReader || loadsMark(parameters[nl.TCA_ACT_BPF_OPS]) || (parameters[actionProgramAttribute] != nil && !isProgramSafe)
		}
	}
	return use
}

// loadsMark reports whether a classic BPF program has the offset of SKF_AD_MARK as an operand.
func loadsMark(program []byte) bool {
	const markOffset = 1<<32 - 0x1000 + 20
	for instruction := range slices.Chunk(program, unix.SizeofSockFilter) {
		if decodeMask(instruction, unix.SizeofSockFilter-4) == markOffset {
			return true
		}
	}
	return false
}
