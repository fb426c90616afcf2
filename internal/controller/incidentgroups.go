package controller

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/commitservice"
	"github.com/curiocloud/hoptrace/internal/controller/commoncause"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// groupKeyFormat has the start of the grouped period in Unix milliseconds, and a hash of the cause.
const groupKeyFormat = "group_%d_%016x"

// groupedFindings is the findings of a period and the switches that traces wait for, by common cause.
type groupedFindings struct {
	since    time.Time
	findings []*index.Finding
	// groups has the most traces first.
	groups []findingGroup
	// loneSwitches are in no group.
	loneSwitches []commitservice.WaitedSwitch
}

// findingGroup has the most traces first in both lists.
type findingGroup struct {
	commoncause.Group
	findings []*index.Finding
	switches []commitservice.WaitedSwitch
	// traceCount is the sum over both lists.
	traceCount uint64
}

func groupFindings(since time.Time, findings []*index.Finding, switches []commitservice.WaitedSwitch, options commoncause.Options) *groupedFindings {
	inputs := make([]commoncause.Finding, 0, len(findings)+len(switches))
	for _, finding := range findings {
		inputs = append(inputs, commoncause.Finding{Site: finding.Share.GetSite(), Unproven: finding.Share.GetUnproven(), TraceCount: finding.TraceCount})
	}
	for _, waited := range switches {
		unproven := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: waited.ID}
		inputs = append(inputs, commoncause.Finding{Unproven: unproven, TraceCount: uint64(len(waited.Traces))})
	}
	grouped := &groupedFindings{since: since, findings: findings}
	for _, inferred := range commoncause.Infer(inputs, options) {
		group := findingGroup{Group: inferred}
		for _, inputIndex := range inferred.Indexes {
			if group.traceCount += inputs[inputIndex].TraceCount; inputIndex < len(findings) {
				group.findings = append(group.findings, findings[inputIndex])
			} else {
				group.switches = append(group.switches, switches[inputIndex-len(findings)])
			}
		}
		// A switch that is the whole cause keeps its own row, and its findings form a group only if there are several.
		if inferred.Cause == nil || inferred.Cause.GetScope() == pb.CauseScope_scope_switch {
			for _, waited := range group.switches {
				grouped.loneSwitches, group.traceCount = append(grouped.loneSwitches, waited), group.traceCount-uint64(len(waited.Traces))
			}
			if group.switches = nil; len(group.findings) < 2 {
				group.Cause = nil
			}
		}
		if len(group.findings)+len(group.switches) > 0 {
			grouped.groups = append(grouped.groups, group)
		}
	}
	slices.SortStableFunc(grouped.groups, func(a, b findingGroup) int { return cmp.Compare(b.traceCount, a.traceCount) })
	slices.SortStableFunc(grouped.loneSwitches, func(a, b commitservice.WaitedSwitch) int { return len(b.Traces) - len(a.Traces) })
	return grouped
}

func (g *groupedFindings) buildRow(group findingGroup, formatID func(mark.Tag) string) index.Row {
	row := index.Row{Keys: group.listKeys()}
	if group.Cause == nil {
		return row
	}
	row.Group = &pb.Incident{
		Key: g.formatKey(group), CommonCause: group.Cause, SwitchCount: uint32(group.SwitchCount), UnreachableSwitchCount: uint32(len(group.switches)),
	}
	row.Group.Site, row.Group.Unproven = group.generalize()
	waitingTags := map[mark.Tag]bool{}
	for switchIndex, waited := range group.switches {
		if switchIndex < index.MaxMemberCount {
			row.Group.UnreachableSwitches = append(row.Group.UnreachableSwitches, waited.ToMessage(formatID))
		}
		for _, trace := range waited.Traces {
			waitingTags[trace.Tag], row.FurtherTenants = true, append(row.FurtherTenants, trace.Tenant)
		}
	}
	row.Group.RunningTraceCount = uint32(len(waitingTags))
	return row
}

func (g findingGroup) listKeys() (keys []uint64) {
	for _, finding := range g.findings {
		keys = append(keys, finding.Key)
	}
	return keys
}

// generalize returns what is true of all proven findings of g. If it has none, it returns what is true of the others.
func (g findingGroup) generalize() (site *pb.LossSite, unproven *pb.Uncertainty) {
	if len(g.switches) > 0 {
		unproven = &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable}
	}
	for _, finding := range g.findings {
		if added := finding.Share.GetSite(); added != nil {
			site = joinSites(site, added)
			site.PacketCount = addPacketCounts(site.GetPacketCount(), finding.PacketCount)
		} else {
			unproven = joinUncertainties(unproven, finding.Share.GetUnproven())
			unproven.PacketCount = addPacketCounts(unproven.GetPacketCount(), finding.PacketCount)
		}
	}
	if site != nil {
		return site, nil
	}
	return nil, unproven
}

// joinSites returns the fields of an incident's key in which added equals sum. It modifies sum, which is nil for the first site.
func joinSites(sum, added *pb.LossSite) *pb.LossSite {
	senderID := added.GetPreviousSwitchId()
	if added.GetReceiverNicDropped() { // The sender is that of one verdict only.
		senderID = ""
	}
	if sum == nil {
		sum = &pb.LossSite{Kind: added.GetKind(), SwitchId: added.GetSwitchId(), PreviousSwitchId: senderID}
		if drop := added.GetDrop(); drop != nil {
			// The members of a group at a hop have one reason, and one rule or none.
			sum.Drop = &pb.Drop{Reason: drop.GetReason(), RuleGroup: drop.GetRuleGroup(), RuleId: drop.GetRuleId(), IsDefaultDeny: drop.GetIsDefaultDeny()}
		}
	}
	sum.SwitchId, sum.PreviousSwitchId = keepEqual(sum.GetSwitchId(), added.GetSwitchId()), keepEqual(sum.GetPreviousSwitchId(), senderID)
	return sum
}

// joinUncertainties is joinSites for unproven findings.
func joinUncertainties(sum, added *pb.Uncertainty) *pb.Uncertainty {
	first := cmp.Or(sum, added)
	return &pb.Uncertainty{
		Reason: keepEqual(first.GetReason(), added.GetReason()), SwitchId: keepEqual(first.GetSwitchId(), added.GetSwitchId()),
		LastSeenSwitchId: keepEqual(first.GetLastSeenSwitchId(), added.GetLastSeenSwitchId()), PacketCount: sum.GetPacketCount(),
	}
}

// keepEqual returns the zero value unless a equals b.
func keepEqual[Value comparable](a, b Value) (kept Value) {
	if a == b {
		return a
	}
	return kept
}

func addPacketCounts(sum uint32, added uint64) uint32 {
	return uint32(min(uint64(sum)+added, math.MaxUint32))
}

// formatKey returns "" for a group without a cause or without findings.
func (g *groupedFindings) formatKey(group findingGroup) string {
	if group.Cause == nil || len(group.findings) == 0 {
		return ""
	}
	site, unproven := group.generalize()
	return fmt.Sprintf(groupKeyFormat, g.since.UnixMilli(), commoncause.HashIncident(group.Cause, site, unproven, group.findings[0].Share.GetSite()))
}

// parseGroupKey returns the start of the period in which the group with key was found.
func parseGroupKey(key string) (since time.Time, isValid bool) {
	var milliseconds int64
	var hash uint64
	_, err := fmt.Sscanf(key, groupKeyFormat, &milliseconds, &hash)
	return time.UnixMilli(milliseconds), err == nil && key == fmt.Sprintf(groupKeyFormat, milliseconds, hash)
}

// listMemberKeys returns the sorted keys of the findings of the group with key.
func (g *groupedFindings) listMemberKeys(key string) []uint64 {
	for _, group := range g.groups {
		if g.formatKey(group) == key {
			return slices.Sorted(slices.Values(group.listKeys()))
		}
	}
	return nil
}
