package ovs

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
	"github.com/curiocloud/hoptrace/mark"
)

// table is an offset from Config.FirstTable. The operator's flows resubmit to the first four, the hooks.
type table uint8

const (
	arriveHook table = iota
	outputHook
	denyHook
	dropHook
	ruleTable
	logTable
	incrementTable
	arithmeticTable
	tableCount
)

const (
	// flowCookie is "hoptrace" in ASCII.
	flowCookie = 0x686F707472616365
	// controllerID keeps the adapter's packet-in messages from the operator's controllers, whose ID is 0.
	controllerID      = 0x6874
	logTableFlowCount = 2
	hopIndexOffset    = 1
	markBitCount      = 8 * mark.Size
)

// pipeline writes the adapter's flows in the syntax of ovs-ofctl. They change no field but the mark and checkedField.
type pipeline struct {
	firstTable uint8
	// metadataIndex is the number of the tun_metadata field that holds the mark.
	metadataIndex int
	// argumentRegister is set by the caller of a hook.
	argumentRegister int
}

// getScratchRegister returns a register that the hooks save and restore. In a packet-in message it holds the hook.
func (p pipeline) getScratchRegister() int { return (p.argumentRegister + 1) % openflow.RegisterCount }

func (p pipeline) formatScratch() string { return fmt.Sprintf("reg%d", p.getScratchRegister()) }

func (p pipeline) formatArgument() string { return fmt.Sprintf("reg%d", p.argumentRegister) }

func (p pipeline) formatMarkField() string { return fmt.Sprintf("tun_metadata%d", p.metadataIndex) }

func (p pipeline) getTableID(t table) uint8 { return p.firstTable + uint8(t) }

func (p pipeline) formatResubmit(t table) string {
	return fmt.Sprintf("resubmit(,%d)", p.getTableID(t))
}

func (p pipeline) formatFlow(t table, match string, actions ...string) string {
	return fmt.Sprintf("add cookie=%#x,table=%d,%s,actions=%s", uint64(flowCookie), p.getTableID(t), match, strings.Join(actions, ","))
}

// formatMarkMatch matches the bytes of the mark from offset on.
func (p pipeline) formatMarkMatch(offset int, value, mask []byte) string {
	var fullValue, fullMask [mark.Size]byte
	copy(fullValue[offset:], value)
	copy(fullMask[offset:], mask)
	return fmt.Sprintf("%s=0x%s/0x%s", p.formatMarkField(), hex.EncodeToString(fullValue[:]), hex.EncodeToString(fullMask[:]))
}

// listBaseFlows returns the flows that belong to no rule. They stay when the adapter exits, so that the hop index
// still counts this switch and probes still end here.
func (p pipeline) listBaseFlows() []string {
	field, scratch := p.formatMarkField(), p.formatScratch()
	var flows []string
	for hook := arriveHook; hook <= dropHook; hook++ {
		// Reading the whole field gives each mark its own datapath flow. A shared one would report the first packet's
		// mark, and would also send that mark with the later packets.
		actions := []string{formatMove(field, 0, field, 0, markBitCount), "push:" + scratch, fmt.Sprintf("load:%d->%s", hook, scratch), p.formatResubmit(ruleTable)}
		if hook == arriveHook {
			actions = append(actions, p.formatResubmit(incrementTable))
		}
		if hook == outputHook {
			actions = append(actions, p.formatSelection(selectSizeRange), p.formatResubmit(arithmeticTable))
		}
		flows = append(flows, p.formatFlow(hook, field, append(actions, "pop:"+scratch)...))
	}
	flows = append(flows, p.formatFlow(logTable, field, fmt.Sprintf("controller(id=%d)", controllerID)))
	for t := range tableCount {
		// This flow reports the deletion of its table's flows. Open vSwitch 3.1 exits if it reports one that matches tun_metadata.
		if t != ruleTable {
			flows = append(flows, p.formatFlow(t, "send_flow_rem,priority=0"))
		}
	}
	return slices.Concat(flows, p.listProbeFlows(), p.listIncrementFlows(), p.listArithmeticFlows())
}

// listRuleMatches returns the matches of a log rule: one for each byte order of its tag.
func (p pipeline) listRuleMatches(rule agent.Rule) []string {
	if rule.IsStanding() {
		return []string{"priority=1"}
	}
	tagField := mark.Mark{Tag: rule.FirstTag}.Append(nil)[mark.TagOffset:][:mark.TagSize]
	mask := slices.Repeat([]byte{0xFF}, mark.TagSize)
	forward := p.formatMarkMatch(mark.TagOffset, tagField, mask)
	slices.Reverse(tagField)
	return []string{"priority=2," + forward, "priority=2," + p.formatMarkMatch(mark.TagOffset, tagField, mask)}
}

// listRuleAdditions returns the commands that install rule, or restart its timeout.
func (p pipeline) listRuleAdditions(rule agent.Rule, timeout time.Duration) []string {
	var commands []string
	for _, match := range p.listRuleMatches(rule) {
		commands = append(commands, p.formatFlow(ruleTable, fmt.Sprintf("hard_timeout=%d,%s", timeout/time.Second, match), p.formatResubmit(logTable)))
	}
	return commands
}

func (p pipeline) listRuleDeletions(rule agent.Rule) []string {
	var commands []string
	for _, match := range p.listRuleMatches(rule) {
		commands = append(commands, fmt.Sprintf("delete_strict table=%d,%s", p.getTableID(ruleTable), match))
	}
	return commands
}

func (p pipeline) formatDeletionOfAllRules() string {
	return fmt.Sprintf("delete table=%d,cookie=%#x/-1", p.getTableID(ruleTable), uint64(flowCookie))
}
