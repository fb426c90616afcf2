// Package commoncause groups incidents by the switch, rack, zone or rule that they share. It does no I/O. Its results are
// inferences, on which no verdict depends. See journal/common-causes.md.
package commoncause

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Finding is one site or switch that traces name. Exactly one of Site and Unproven is set.
type Finding struct {
	Site       *pb.LossSite
	Unproven   *pb.Uncertainty
	TraceCount uint64
}

// Group is findings with an inferred common cause, or one finding without a Cause.
type Group struct {
	Cause *pb.CommonCause
	// Indexes has the index of each finding, in ascending order.
	Indexes []int
	// SwitchCount is as in pb.Incident.
	SwitchCount int
}

// Options says which scopes Infer may use beside switches and links.
type Options struct {
	// Without Labels, no cause is a rack or a zone.
	Labels      Labels
	GroupsRules bool
}

// cluster is findings that stay together.
type cluster struct {
	cause   *pb.CommonCause
	indexes []int
	// switchIDs has the switches by which the cluster is located.
	switchIDs []string
}

// rule identifies a rule on several switches. The text tells apart rules whose IDs are local to a switch.
type rule struct {
	reason                       pb.DropReason
	group, id, text, allowGroups string
}

// classes holds the indexes of findings by their symptom.
type classes struct {
	outagesBySwitch map[string][]int
	hopLosses       map[pb.DropReason]map[string][]int
	links           map[link][]int
	rules           map[rule][]int
	others          []int
}

// Infer returns each of findings in exactly one group. The result depends only on the arguments.
func Infer(findings []Finding, options Options) (groups []Group) {
	classified, locations := classifyFindings(findings, options.GroupsRules), &fleet{Labels: options.Labels, downZones: map[string]bool{}}
	clusters := locations.mergeByLocation(clusterBySwitch(classified.outagesBySwitch, pb.CauseSymptom_symptom_outage))
	// No trace finds a loss in a zone that is down, which would make every other zone look lossy beside it.
	for _, outage := range clusters {
		if outage.cause.GetScope() == pb.CauseScope_scope_zone {
			locations.downZones[outage.cause.GetZone()] = true
		}
	}
	for _, indexesBySwitch := range classified.hopLosses {
		clusters = append(clusters, locations.mergeByLocation(clusterBySwitch(indexesBySwitch, pb.CauseSymptom_symptom_hop_loss))...)
	}
	clusters = append(clusters, clusterLinks(classified.links, locations)...)
	for _, indexes := range classified.rules {
		shared := cluster{cause: &pb.CommonCause{Scope: pb.CauseScope_scope_rule, Symptom: pb.CauseSymptom_symptom_hop_loss}, indexes: indexes}
		for _, index := range indexes {
			shared.switchIDs = append(shared.switchIDs, findings[index].Site.GetSwitchId())
		}
		clusters = append(clusters, shared)
	}
	for _, index := range classified.others {
		clusters = append(clusters, cluster{indexes: []int{index}})
	}
	for _, found := range clusters {
		slices.Sort(found.indexes)
		slices.Sort(found.switchIDs)
		group := Group{Indexes: found.indexes}
		if len(found.indexes) > 1 {
			group.Cause, group.SwitchCount = found.cause, len(slices.Compact(found.switchIDs))
		}
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Compare(a.Indexes[0], b.Indexes[0]) })
	return groups
}

func classifyFindings(findings []Finding, groupsRules bool) classes {
	c := classes{outagesBySwitch: map[string][]int{}, hopLosses: map[pb.DropReason]map[string][]int{}, links: map[link][]int{}, rules: map[rule][]int{}}
	// Counts that locate a loss at a hop have no reason, and join the hop's proven loss with the most traces.
	var countedIndexes []int
	largestLosses := map[string]Finding{}
	for index, finding := range findings {
		site, unproven, drop := finding.Site, finding.Unproven, finding.Site.GetDrop()
		isCounted := unproven.GetReason() == pb.InconclusiveReason_unsampled_loss
		switch {
		case isCounted && unproven.GetLastSeenSwitchId() != "" && unproven.GetLastSeenSwitchId() != unproven.GetSwitchId():
			appendIndex(c.links, link{unproven.GetLastSeenSwitchId(), unproven.GetSwitchId()}, index)
		case isCounted:
			countedIndexes = append(countedIndexes, index)
		case unproven != nil:
			appendIndex(c.outagesBySwitch, unproven.GetSwitchId(), index)
		case site.GetKind() == pb.SiteKind_before_hop && site.GetReceiverNicDropped():
			appendIndex(c.links, link{receiverID: site.GetSwitchId()}, index)
		case site.GetKind() == pb.SiteKind_before_hop:
			appendIndex(c.links, link{site.GetPreviousSwitchId(), site.GetSwitchId()}, index)
		case groupsRules && drop.GetRuleGroup()+drop.GetRuleId() != "" && !drop.GetIsRuleUnknown():
			appendIndex(c.rules, rule{drop.GetReason(), drop.GetRuleGroup(), drop.GetRuleId(), drop.GetRuleText(), drop.GetAllowGroups()}, index)
		case redaction.HasRule(drop) || drop.GetReason() == pb.DropReason_acl_deny:
			c.others = append(c.others, index)
		default:
			c.addHopLoss(drop.GetReason(), site.GetSwitchId(), index)
			if finding.TraceCount > largestLosses[site.GetSwitchId()].TraceCount {
				largestLosses[site.GetSwitchId()] = finding
			}
		}
	}
	for _, index := range countedIndexes {
		switchID := findings[index].Unproven.GetSwitchId()
		c.addHopLoss(largestLosses[switchID].Site.GetDrop().GetReason(), switchID, index)
	}
	return c
}

func (c *classes) addHopLoss(reason pb.DropReason, switchID string, index int) {
	if c.hopLosses[reason] == nil {
		c.hopLosses[reason] = map[string][]int{}
	}
	appendIndex(c.hopLosses[reason], switchID, index)
}

func appendIndex[Key comparable](indexes map[Key][]int, key Key, index int) {
	indexes[key] = append(indexes[key], index)
}

func clusterBySwitch(indexesBySwitch map[string][]int, symptom pb.CauseSymptom) (clusters []cluster) {
	for switchID := range indexesBySwitch {
		cause := &pb.CommonCause{Scope: pb.CauseScope_scope_switch, Symptom: symptom, SwitchId: switchID}
		clusters = append(clusters, cluster{cause, indexesBySwitch[switchID], []string{switchID}})
	}
	return clusters
}
