package topology

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPairsSpanZonesAndAreListedTogether(t *testing.T) {
	switches, pairs := map[string]*pb.Switch{}, map[string][]*pb.Switch{}
	for batch := range compileFile(t, "zone-loss.yaml", 0.01, 1).Inventory(strconv.Itoa) {
		for _, entry := range batch.GetSwitches() {
			switches[entry.GetId()] = entry
			if strings.HasPrefix(entry.GetId(), "router-") || strings.HasPrefix(entry.GetId(), "gateway-") {
				pairs[entry.GetFailoverGroup()] = append(pairs[entry.GetFailoverGroup()], entry)
			}
		}
		for _, network := range batch.GetNetworks() {
			hints := slices.Concat(network.GetRouterIds(), network.GetGatewayIds())
			for _, id := range hints {
				for _, member := range pairs[switches[id].GetFailoverGroup()] {
					if !slices.Contains(hints, member.GetId()) {
						t.Fatalf("%s lists %s without its partner %s", network.GetId(), id, member.GetId())
					}
				}
			}
		}
	}
	for group, members := range pairs {
		if len(members) != 2 || members[0].GetZone() == members[1].GetZone() {
			t.Errorf("failover group %s is %v, expected two switches in different zones", group, members)
		}
	}
	if host := switches["host-41"]; host.GetZone() != "zone-2" || host.GetRack() != "rack-2" || len(pairs) == 0 {
		t.Errorf("host-41 is %v and there are %d pairs, expected rack-2 of zone-2, and some", host, len(pairs))
	}
}

func TestFlowsFailOverAndKeepTheirFaultsDuringAZoneLoss(t *testing.T) {
	plan := compileFile(t, "zone-loss.yaml", 0.01, 2)
	loss, index := plan.Faults.ZoneLosses[0], history.NewIndex(&history.History{NetworkFaults: plan.Faults.Network})
	if lostShare := float64(len(plan.Faults.Tracer[0].Switches)) / float64(len(plan.Switches)); lostShare < 0.3 || lostShare > 0.4 {
		t.Errorf("%.2f of the switches lose their power, expected about a third", lostShare)
	}
	countDrops := func(switchID string, planned *Flow) int {
		return len(slices.DeleteFunc(index.ListNetworkFaults(switchID, planned.Traffic[0].ID), func(fault *history.NetworkFault) bool {
			return fault.Fault.Kind != vswitch.FaultDrop
		}))
	}
	movedFaultCount := 0
	for _, planned := range plan.Flows {
		instant := ledger.Time(planned.Arrival + time.Second)
		for _, path := range planned.Paths {
			if !loss.Contains(ledger.Time(planned.Arrival)) || !loss.Contains(instant) || !path.Contains(instant) {
				continue
			}
			if path.EndsInDrop || len(path.SwitchIDs) != len(planned.route.hops) {
				t.Fatalf("%s: path = %+v, expected delivery after %d hops", planned.Name, path, len(planned.route.hops))
			}
			for _, id := range path.SwitchIDs {
				member := plan.switchesByID[id]
				if member.partner != nil && member.zone == loss.Zone {
					t.Fatalf("%s: path %v has %s, which has no power", planned.Name, path.SwitchIDs, id)
				}
				if member.partner == nil || !slices.Contains(planned.route.listSwitchIDs(), member.partner.ID) {
					continue
				}
				if movedFaultCount += countDrops(id, planned); countDrops(id, planned) != countDrops(member.partner.ID, planned) {
					t.Fatalf("%s: %s lacks the faults of %s, whose address it has taken over", planned.Name, id, member.partner.ID)
				}
			}
		}
	}
	if movedFaultCount == 0 {
		t.Error("no standby has a fault of its partner, expected some")
	}
}

func TestOmittedGroupLeavesTheOtherFlowsAsTheyWere(t *testing.T) {
	whole, reduced := compileFile(t, "zone-loss.yaml", 0.005, 3), compileFile(t, "zone-loss.yaml", 0.005, 3)
	if err := reduced.OmitGroup("automation"); err != nil {
		t.Fatal(err)
	}
	expected := slices.DeleteFunc(whole.Traces, func(trace *Trace) bool { return !strings.HasPrefix(trace.Name, "engineer") })
	if !slices.EqualFunc(reduced.Traces, expected, func(left, right *Trace) bool {
		return left.SubmitTime == right.SubmitTime && slices.Equal(formatPaths(left.Flow.Paths), formatPaths(right.Flow.Paths))
	}) || len(reduced.Flows) != len(expected) {
		t.Errorf("%d traces and %d flows remain, expected the %d of the engineers, unchanged", len(reduced.Traces), len(reduced.Flows), len(expected))
	}
	if err := reduced.OmitGroup("unknown"); err == nil {
		t.Error("OmitGroup(unknown) succeeded, expected an error")
	}
}
