package commoncause

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// buildFleet returns switches whose zones alternate among three, in racks of rackSize.
func buildFleet(switchCount, rackSize int) (switches []*pb.Switch) {
	for index := range switchCount {
		switches = append(switches, &pb.Switch{Id: formatID(index), Zone: fmt.Sprint("z", index%3), Rack: fmt.Sprint("r", index/3/rackSize)})
	}
	return switches
}

func formatID(index int) string { return fmt.Sprint("s", index) }

func newOutage(reason pb.InconclusiveReason, index int) Finding {
	return Finding{Unproven: &pb.Uncertainty{Reason: reason, SwitchId: formatID(index)}, TraceCount: 1}
}

func newDeadSwitch(index int) Finding { return newOutage(pb.InconclusiveReason_hop_unreachable, index) }

func newLinkLoss(senderIndex, receiverIndex int) Finding {
	return Finding{Site: &pb.LossSite{Kind: pb.SiteKind_before_hop, PreviousSwitchId: formatID(senderIndex), SwitchId: formatID(receiverIndex)}, TraceCount: 1}
}

func newHopLoss(index int, drop *pb.Drop) Finding {
	return Finding{Site: &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: formatID(index), Drop: drop}, TraceCount: 1}
}

func newCountedLoss(senderID string, index int) Finding {
	return Finding{Unproven: &pb.Uncertainty{Reason: pb.InconclusiveReason_unsampled_loss, LastSeenSwitchId: senderID, SwitchId: formatID(index)}, TraceCount: 1}
}

func buildFindings(count int, build func(index int) Finding) (findings []Finding) {
	for index := range count {
		findings = append(findings, build(index))
	}
	return findings
}

// inferCauses returns the sorted causes with their sizes, after checking that each finding is in one group.
func inferCauses(t *testing.T, findings []Finding, options Options) (causes []string) {
	t.Helper()
	var indexes []int
	for _, group := range Infer(findings, options) {
		if indexes = append(indexes, group.Indexes...); group.Cause != nil {
			cause := group.Cause
			causes = append(causes, fmt.Sprintf("%s %s %d", strings.TrimPrefix(cause.GetScope().String(), "scope_"), cause.GetSwitchId()+cause.GetZone()+cause.GetRack(), len(group.Indexes)))
		} else if len(group.Indexes) != 1 {
			t.Errorf("a group without a cause has the findings %v", group.Indexes)
		}
	}
	if slices.Sort(indexes); len(indexes) != len(findings) || len(slices.Compact(indexes)) != len(findings) {
		t.Errorf("the groups have %d findings, expected each of %d once", len(indexes), len(findings))
	}
	slices.Sort(causes)
	return causes
}

func TestCausesOfARegion(t *testing.T) {
	options := Options{Labels: NewLabels(buildFleet(99_000, 40)), GroupsRules: true}
	const routerIndex = 90_001
	rule := func(text string) *pb.Drop {
		return &pb.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "g", RuleId: "7", RuleText: text}
	}
	scatteredLinks := buildFindings(600, func(index int) Finding { return newLinkLoss(index*150+1+index%2, index*150+76+index%2) })
	for name, test := range map[string]struct {
		findings []Finding
		expected []string
	}{
		"dead zone":            {buildFindings(33_000, func(index int) Finding { return newDeadSwitch(3 * index) }), []string{"zone z0 33000"}},
		"first of a dead zone": {buildFindings(6, func(index int) Finding { return newDeadSwitch(3000 * index) }), []string{"zone z0 6"}},
		"two dead zones":       {buildFindings(400, func(index int) Finding { return newDeadSwitch(120*index + index%2) }), []string{"zone z0 200", "zone z1 200"}},
		"two dead racks":       {buildFindings(80, func(index int) Finding { return newDeadSwitch(3 * index) }), []string{"rack z0r0 40", "rack z0r1 40"}},
		"rolling restart":      {buildFindings(900, func(index int) Finding { return newOutage(pb.InconclusiveReason_hop_restarted, 100*index) }), nil},
		"dead and restarted":   {[]Finding{newDeadSwitch(1), newOutage(pb.InconclusiveReason_hop_restarted, 1)}, []string{"switch s1 2"}},
		"losses beside a dead zone": {
			append(buildFindings(500, func(index int) Finding { return newDeadSwitch(120 * index) }), scatteredLinks...), []string{"zone z0 500"},
		},
		"uplink of a receiver": {
			append(buildFindings(140, func(index int) Finding { return newLinkLoss(500*index, routerIndex) }), newCountedLoss("s7", routerIndex)),
			[]string{"receiver s90001 141"},
		},
		"receiver of one rack": {buildFindings(40, func(index int) Finding { return newLinkLoss(3*index, routerIndex) }), []string{"receiver s90001 40"}},
		"uplink of a sender":   {buildFindings(5, func(index int) Finding { return newLinkLoss(7, 1000*(index+1)) }), []string{"sender s7 5"}},
		"uplink of a rack": {
			buildFindings(120, func(index int) Finding { return newLinkLoss(3*(index%40), routerIndex+1000*(index/40)) }), []string{"rack z0r0 120"},
		},
		"links into a zone": {buildFindings(50, func(index int) Finding { return newLinkLoss(1000*index+1, 1500*index) }), []string{"zone z0 50"}},
		"proven and counted": {
			[]Finding{newLinkLoss(1, 2), newCountedLoss("s1", 2), newHopLoss(5000, &pb.Drop{Reason: pb.DropReason_queue_full}), newCountedLoss("", 5000)},
			[]string{"link s2 2", "switch s5000 2"},
		},
		"rule":                     {[]Finding{newHopLoss(1, rule("a")), newHopLoss(2, rule("a")), newHopLoss(3, rule("b"))}, []string{"rule  2"}},
		"denials by unknown rules": {buildFindings(40, func(index int) Finding { return newHopLoss(3*index, &pb.Drop{Reason: pb.DropReason_acl_deny}) }), nil},
	} {
		if actual := inferCauses(t, test.findings, options); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: causes = %.300q, expected %q", name, actual, test.expected)
		}
	}
}

func TestZoneOfASmallFleetIsNamed(t *testing.T) {
	findings := buildFindings(5, func(index int) Finding { return newDeadSwitch(3 * index) })
	if actual := inferCauses(t, findings, Options{Labels: NewLabels(buildFleet(15, 2))}); !slices.Equal(actual, []string{"zone z0 5"}) {
		t.Errorf("causes = %q, expected the zone", actual)
	}
}

func TestIndependentFaultsRarelyShareALocation(t *testing.T) {
	const trialCount = 300
	random, options, falseCount := rand.New(rand.NewPCG(1, 2)), Options{Labels: NewLabels(buildFleet(1200, 20))}, 0
	for range trialCount {
		indexes := random.Perm(len(options.Labels.locations))
		falseCount += min(1, len(inferCauses(t, buildFindings(2+random.IntN(200), func(index int) Finding { return newDeadSwitch(indexes[index]) }), options)))
	}
	// The racks of each of three zones, and the zones, each may err with maxChanceProbability.
	if maxCount := 4 * maxChanceProbability * trialCount; float64(falseCount) > maxCount {
		t.Errorf("%d of %d sets of independent outages have a common cause, expected at most %v", falseCount, trialCount, maxCount)
	}
}
