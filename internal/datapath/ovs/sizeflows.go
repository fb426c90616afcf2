package ovs

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// checkedFlag is set on a marked packet whose size has been checked. Only an ERSPAN port reads the field.
	checkedField, checkedFlag = "tun_erspan_hwid", 0x3F
	// markRemoval stands for the hook in the packet-in message of a packet that leaves without its mark.
	markRemoval = arithmeticTable
	// sizeOperandMask selects the bits of the scratch register that are not its operation.
	sizeOperandMask = 1<<operationOffset - 1
)

// sizeRange is the frames that only a mark takes above the MTU of a path: those above minSize and up to maxSize.
type sizeRange struct{ minSize, maxSize int }

// tunnelLimit is the sizeRange of the outputs that match. The zero range needs no check.
type tunnelLimit struct {
	match string
	sizeRange
}

// listSizeFlows returns the commands that replace the flows which remove a mark that does not fit. With forbidsChecks they
// remove each mark that would need a check.
func (p pipeline) listSizeFlows(limits []tunnelLimit, forbidsChecks bool) (commands []string) {
	for _, replaced := range []operation{selectSizeRange, checkSize} {
		commands = append(commands, fmt.Sprintf("delete table=%d,%s", p.getTableID(arithmeticTable), p.formatOperationMatch(replaced, 0, 0)))
	}
	removal := []string{fmt.Sprintf("load:%d->%s", markRemoval, p.formatScratch()), fmt.Sprintf("controller(id=%d)", controllerID), "delete_field:" + p.formatMarkField()}
	commands = append(commands, p.formatFlow(arithmeticTable, p.formatOperationMatch(removeMark, 1, 3), removal...),
		// The datapath drops a packet after a few recirculations, so a further copy that needs a check loses its mark.
		p.formatFlow(arithmeticTable, fmt.Sprintf("priority=2,%s=%d,%s", checkedField, checkedFlag, p.formatOperationMatch(checkSize, 0, 0)), removal...))
	var ranges []sizeRange
	for _, limit := range limits {
		match := limit.match + "," + p.formatOperationMatch(selectSizeRange, 0, 0)
		if limit.sizeRange == (sizeRange{}) {
			commands = append(commands, p.formatFlow(arithmeticTable, match))
			continue
		}
		if forbidsChecks {
			commands = append(commands, p.formatFlow(arithmeticTable, match, removal...))
			continue
		}
		index := slices.Index(ranges, limit.sizeRange)
		if index < 0 {
			index, ranges = len(ranges), append(ranges, limit.sizeRange)
			commands = append(commands, p.listCheckFlows(uint32(index), limit.sizeRange)...)
		}
		commands = append(commands, p.formatFlow(arithmeticTable, match,
			fmt.Sprintf("load:%d->%s", index, p.formatScratch()), p.formatSelection(checkSize), p.formatResubmit(arithmeticTable)))
	}
	return commands
}

// listCheckFlows returns the flows of checkSize with the operand index.
//
// The result of check_pkt_larger holds only for the remaining actions of its own flow, which do not include the caller's
// output. An MPLS label that is pushed and popped changes no byte, and makes Open vSwitch recirculate the packet. It then
// joins the remaining actions of all calling flows into one list.
func (p pipeline) listCheckFlows(index uint32, checked sizeRange) (flows []string) {
	for _, etherType := range []int{unix.ETH_P_IP, unix.ETH_P_IPV6} {
		flows = append(flows, p.formatFlow(arithmeticTable, fmt.Sprintf("priority=1,eth_type=%#x,%s", etherType, p.formatOperationMatch(checkSize, index, sizeOperandMask)),
			fmt.Sprintf("set_field:%d->%s", checkedFlag, checkedField), fmt.Sprintf("push_mpls:%#x,pop_mpls:%#x", unix.ETH_P_MPLS_UC, etherType),
			fmt.Sprintf("check_pkt_larger(%d)->%s[0]", checked.minSize, p.formatScratch()), fmt.Sprintf("check_pkt_larger(%d)->%s[1]", checked.maxSize, p.formatScratch()),
			p.formatSelection(removeMark), p.formatResubmit(arithmeticTable)))
	}
	return flows
}
