package nftrace

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// Carrier is the field of a marked packet by which the tables select it, and which has the index of its slot.
type Carrier uint8

// The carriers.
const (
	// NoCarrier selects no packet.
	NoCarrier Carrier = iota
	// SocketMark is the masked skb->mark. It must not be used while the host sets those bits, because its packets would be traced.
	SocketMark
	// Priority is skb->priority, with a value of hooks.PriorityPrefix. The tables clear it before the packet is forwarded.
	Priority
)

const (
	ownTableName = "hoptrace"
	// Encapsulation turns tracing off (skb_scrub_packet), so tunnelChainName turns it on again in the output hook.
	arrivalChainName, tunnelChainName = "marked", "encapsulated"
	// A trace message has no priority, so a packet spells its slot: it jumps to startChainName, to the chain bitChainPrefix + N for
	// each set bit N of the index, and to endChainName. Those chains are empty.
	startChainName, bitChainPrefix, endChainName = "slot_start", "slot_bit_", "slot_end"
)

// formatForEachFamily applies format to the families whose prerouting hooks see forwarded packets.
func formatForEachFamily(format string) string {
	return strings.ReplaceAll(format, "FAMILY", "inet") + strings.ReplaceAll(format, "FAMILY", "bridge")
}

// formatPriority returns priority as nft writes a class of tc.
func formatPriority(priority uint32) string {
	return fmt.Sprintf("%x:%x", priority>>16, uint16(priority))
}

// formatChains returns the commands that fill one table for carrier. Each rule has comment.
func (m *Monitor) formatChains(carrier Carrier, comment string) string {
	var commands strings.Builder
	addChain := func(name, hook string, rules ...string) {
		if hook != "" {
			hook = fmt.Sprintf(" { type filter hook %s priority -1000; }", hook)
		}
		fmt.Fprintf(&commands, "add chain FAMILY hoptrace %s%s\n", name, hook)
		for _, rule := range rules {
			fmt.Fprintf(&commands, "add rule FAMILY hoptrace %s %s %s\n", name, rule, comment)
		}
	}
	switch carrier {
	case SocketMark:
		rule := fmt.Sprintf("meta mark & %#x != 0 meta nftrace set 1", m.socketMarkMask)
		addChain(arrivalChainName, "prerouting", rule)
		addChain(tunnelChainName, "output", rule)
	case Priority:
		match := fmt.Sprintf("meta priority & %s == %s", formatPriority(^uint32((1<<hooks.PrioritySlotBitCount-1)<<hooks.PrioritySlotShift)), formatPriority(hooks.PriorityPrefix))
		addChain(startChainName, "")
		addChain(endChainName, "")
		rules := []string{"meta nftrace set 1", "jump " + startChainName}
		for bit := range hooks.PrioritySlotBitCount {
			addChain(fmt.Sprint(bitChainPrefix, bit), "")
			rules = append(rules, fmt.Sprintf("meta priority & %s != 0:0 jump %s%d", formatPriority(1<<(hooks.PrioritySlotShift+bit)), bitChainPrefix, bit))
		}
		addChain("slot", "", append(rules, "jump "+endChainName)...)
		addChain(arrivalChainName, "prerouting", match+" jump slot")
		addChain("forwarded", "forward", match+" meta priority set 0:0")
	}
	return commands.String()
}

// InstallTables creates the tables for carrier unless they exist. "nft flush ruleset" deletes them. It is not safe for
// concurrent use with itself.
func (m *Monitor) InstallTables(ctx context.Context, carrier Carrier) error {
	if m.areTablesChecked.Swap(true) && carrier == m.carrier {
		return nil
	}
	// nft may list a condition in another form, so the comment identifies the rules.
	comment := fmt.Sprintf(`comment "mask %#x, carrier %d"`, m.socketMarkMask, carrier)
	chains := m.formatChains(carrier, comment)
	// nft 1.0.6 fails to list two tables in one run.
	isComplete := func(family string) bool {
		listed, err := runNFT(ctx, "list", "table", family, ownTableName)
		return err == nil && strings.Count(listed, comment) == strings.Count(chains, comment) && strings.Count(listed, "\tchain ") == strings.Count(chains, "add chain ")
	}
	var err error
	if !isComplete("inet") || !isComplete("bridge") {
		_, err = runNFT(ctx, formatForEachFamily(deleteTable+"add table FAMILY hoptrace\n"+chains))
	}
	if m.carrier = carrier; err != nil {
		m.areTablesChecked.Store(false)
	}
	return err
}

const deleteTable = "add table FAMILY hoptrace\ndelete table FAMILY hoptrace\n"

// Close deletes the tables.
func (m *Monitor) Close(ctx context.Context) error {
	_, err := runNFT(ctx, formatForEachFamily(deleteTable))
	return errors.Join(err, unix.Close(m.descriptor))
}
