package topology

import (
	"io/fs"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/scenarios"
)

func compileText(t *testing.T, content string, scale float64, seed uint64) *Plan {
	t.Helper()
	parsed, err := scenario.Parse("test.yaml", []byte(content))
	if err != nil {
		t.Fatal(err)
	}
	if err := parsed.Scale(scale); err != nil {
		t.Fatal(err)
	}
	plan, err := Compile(parsed, seed)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func compileFile(t *testing.T, name string, scale float64, seed uint64) *Plan {
	t.Helper()
	content, err := scenarios.Files.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return compileText(t, string(content), scale, seed)
}

func formatPaths(paths []history.Path) []string {
	var texts []string
	for _, path := range paths {
		text := strings.Join(path.SwitchIDs, " ")
		if path.EndsInDrop {
			text += " drop"
		}
		if path.Start != 0 {
			text = "from " + (time.Duration(path.Start) - LeadTime).String() + ": " + text
		}
		texts = append(texts, text)
	}
	slices.Sort(texts)
	return texts
}

func TestTablesCarryBothDirections(t *testing.T) {
	for _, test := range []struct {
		keys          string
		expectedPaths []string
	}{
		{"path: [a]", []string{"a", "a"}},
		{"path: [a, {switch: n, role: nat}, r, g, outside]", []string{"a n r g", "g r n a"}},
		{"path: [a, r, g, outside], protocol: icmp", []string{"a r g", "g r a"}},
		{"path: [a, {switch: n, role: nat}, outside], ip_version: 6", []string{"a n", "n a"}},
		{"path: [outside, {switches: [g, idle]}, r, b]", []string{"b r g", "g r b"}},
		{"path: [outside, {switch: n, role: nat}, {switch: l, role: load_balancer}, b]", []string{"b l n", "n l b"}},
		{"path: [a, r, {switch: l, role: load_balancer}, r, a]", []string{"a r l r a", "a r l r a"}},
		{
			"path: [a, {switch: l, role: load_balancer}, {switch: n, role: nat}, {switches: [b, c]}], traffic: {source_port_count: 64}",
			[]string{"a l n b", "a l n c", "b n l a", "c n l a"},
		},
		{"path: [a, r, {switch: b, acl: []}]", []string{"a r b drop"}},
		{
			"path: [a, r, b], faults: [{kind: reroute, hop: r, to: d, start: 2s, duration: 1s}]",
			[]string{"a r b", "b r a", "from 2s: a r d b", "from 2s: b r a", "from 3s: a r b", "from 3s: b r a"},
		},
		{"path: [a, r, b], faults: [{kind: reroute, hop: r, to: d, direction: reply}]", []string{"a r b", "b r d a"}},
		{"path: [a, r, b], faults: [{kind: migrate, hop: first, to: c, start: 2s}]", []string{"a r b", "b r a", "from 2s: b r c", "from 2s: c r b"}},
		{"path: [a, r, b], faults: [{kind: migrate, hop: last, start: 2s, stale_routes: true}]", []string{"a r b", "b r a", "from 2s: a r b drop"}},
	} {
		plan := compileText(t, "defaults: {traffic: {replies: true}}\nflows: [{name: f, "+test.keys+"}]", 1, 1)
		if actual := formatPaths(plan.Flows[0].Paths); !slices.Equal(actual, test.expectedPaths) {
			t.Errorf("%s: paths = %q, expected %q", test.keys, actual, test.expectedPaths)
		}
	}
}

// Paths are computed from the tables of one flow. With the tables of all flows they must be the same.
func TestFlowsOfAFleetDoNotInterfere(t *testing.T) {
	plan := compileFile(t, "peak-both-directions.yaml", 0.01, 2)
	model := newPathModel(plan.Baseline.Seed)
	for _, member := range plan.Switches {
		model.applyTables(TableSet{member.ID: &member.Tables})
	}
	for _, planned := range plan.Flows {
		model.flow, model.paths = &planned.Traffic[0], nil
		model.sendPackets(nil)
		if model.err != nil || !reflect.DeepEqual(model.paths, planned.Paths) {
			t.Fatalf("%s: paths = %v (error %v), expected %v", planned.Name, model.paths, model.err, planned.Paths)
		}
		for _, path := range planned.Paths {
			if hopCount := len(path.SwitchIDs); hopCount < 4 || hopCount > 8 || path.EndsInDrop {
				t.Errorf("%s: path = %+v, expected delivery after 4 to 8 hops", planned.Name, path)
			}
		}
	}
}

func TestDefaultOverlaysNeedTheCompactMarkAndKeepTheirLossSites(t *testing.T) {
	plan, lateCount := compileFile(t, "default-overlays.yaml", 0.01, 1), 0
	for _, planned := range plan.Flows {
		path := planned.Paths[0]
		switch {
		case path.CompactAfter == path.SwitchIDs[0]:
		case planned.Group.Name == "mixed":
			lateCount++
		default:
			t.Errorf("%s: path = %+v, expected the compact mark from the first hop on", planned.Name, path)
		}
	}
	if lateCount == 0 {
		t.Error("every mixed path has the compact mark from its first hop on, expected some to begin with the 16-byte mark")
	}
	sites := map[string]bool{}
	for _, fault := range compileText(t, `
flows: [{name: bulk, path: [a, b], arrivals: [{count: 20}], faults: [{kind: retransmit, hop: first, delay: 1ms}, {kind: silent_drop, hop: random}]}]
`, 1, 1).Faults.Network {
		sites[fault.SwitchID] = sites[fault.SwitchID] || fault.Fault.Kind == vswitch.FaultDrop
	}
	if !sites["a"] || !sites["b"] {
		t.Errorf("hops with a loss = %v, expected the one with retransmissions too", sites)
	}
}

func TestPlanDependsOnlyOnSeed(t *testing.T) {
	first, again, other := compileFile(t, "restarts.yaml", 0.2, 5), compileFile(t, "restarts.yaml", 0.2, 5), compileFile(t, "restarts.yaml", 0.2, 6)
	if !reflect.DeepEqual(first.Switches, again.Switches) || !reflect.DeepEqual(first.Faults.Tracer, again.Faults.Tracer) ||
		!reflect.DeepEqual(first.Faults.Network, again.Faults.Network) {
		t.Error("two plans of seed 5 differ")
	}
	if reflect.DeepEqual(first.Switches, other.Switches) {
		t.Error("seeds 5 and 6 give the same tables")
	}
}

func TestInventoryIsCompleteAndHintsAreNotThePath(t *testing.T) {
	plan := compileFile(t, "peak.yaml", 0.02, 3)
	switchCount, nics, networks := 0, map[string]*pb.NIC{}, map[string]*pb.Network{}
	vmCounts := map[string]int{}
	for batch := range plan.Inventory(strconv.Itoa) {
		switchCount += len(batch.GetSwitches())
		for _, entry := range batch.GetNetworks() {
			networks[entry.GetId()] = entry
		}
		for _, nic := range batch.GetNics() {
			nics[nic.GetVm()] = nic
			vmCounts[nic.GetNetworkId()]++
		}
	}
	if switchCount != len(plan.Switches) || len(nics) != plan.VMCount() || len(nics) < 60_000 {
		t.Fatalf("inventory has %d switches and %d VMs, expected %d and %d, at least 60000", switchCount, len(nics), len(plan.Switches), plan.VMCount())
	}
	if largest, tenth := vmCounts["net-tenant-1"], vmCounts["net-tenant-10"]; largest < 9*tenth {
		t.Errorf("tenants 1 and 10 have %d and %d VMs, expected a ratio of about 10", largest, tenth)
	}
	for _, trace := range plan.Traces {
		listed := networks[nics[trace.Request.GetVm()].GetNetworkId()]
		hints := slices.Concat(listed.GetRouterIds(), listed.GetGatewayIds())
		path := slices.DeleteFunc(slices.Clone(trace.Flow.Paths[0].SwitchIDs), func(id string) bool { return strings.HasPrefix(id, "host-") })
		if slices.ContainsFunc(path, func(id string) bool { return !slices.Contains(hints, id) }) || len(hints) <= len(path) {
			t.Fatalf("%s: hints = %v, expected a strict superset of %v", trace.Name, hints, path)
		}
	}
}

func TestInventoryDeclaresTheSwitchesOfEachTakeover(t *testing.T) {
	const flows = `
flows:
  - {name: first, path: [a, r1, other, b], faults: [{kind: takeover, hop: r1, to: standby}]}
  - {name: second, path: [a, r2, b], faults: [{kind: takeover, hop: r2, to: standby}]}
`
	for text, expected := range map[string]string{
		flows: "a= b= other=other r1=r2 r2=r2 standby=r2",
		flows + "switches: {omits_failover_groups: true}": "a= b= other= r1= r2= standby=",
	} {
		var declarations []string
		for batch := range compileText(t, text, 1, 1).Inventory(func(int) string { return "" }) {
			for _, entry := range batch.GetSwitches() {
				declarations = append(declarations, entry.GetId()+"="+entry.GetFailoverGroup())
			}
		}
		slices.Sort(declarations)
		if actual := strings.Join(declarations, " "); actual != expected {
			t.Errorf("failover groups = %q, expected %q for %s", actual, expected, text)
		}
	}
}

func TestFaultsSelectTheirTargets(t *testing.T) {
	plan := compileText(t, `
flows:
  - {name: busy, path: [a, hub, r, b], arrivals: [{count: 3}]}
  - name: two-sites
    path: [c, hub, d]
    faults: [{kind: silent_drop, hop: random}, {kind: silent_drop, hop: random}, {kind: silent_drop, hop: random, start: 2s, duration: 1s}]
faults:
  - {kind: restart, switch: busiest, start: 1s, forwarding_gap: 2s, repeat_count: 2, repeat_interval: 5s}
  - {kind: slow_arming, switch: all, delay: 1s}
`, 1, 4)
	plan.Shift(time.Minute)
	origin := time.Minute + LeadTime
	var sites []string
	for _, fault := range plan.Faults.Network {
		sites = append(sites, fault.SwitchID)
	}
	if slices.Sort(sites); !slices.Equal(sites, []string{"c", "d", "hub"}) {
		t.Errorf("loss sites = %v, expected each hop once", sites)
	}
	if span := plan.Faults.Network[2].Span; span != (history.Span{Start: ledger.Time(origin + 2*time.Second), End: ledger.Time(origin + 3*time.Second)}) {
		t.Errorf("span = %v, expected 2s to 3s after %s", span, origin)
	}
	second, standing := plan.Faults.Tracer[1], plan.Faults.Tracer[2]
	if !slices.Equal(second.Switches, []string{"hub"}) || second.Start != origin+6*time.Second || second.End != origin+8*time.Second {
		t.Errorf("second restart = %+v, expected hub from 6s to 8s after %s", second, origin)
	}
	if standing.Start != 0 || standing.Switches != nil {
		t.Errorf("slow arming = %+v, expected all switches from time 0", standing)
	}
}

func TestEveryBuiltInScenarioCompiles(t *testing.T) {
	names, err := fs.Glob(scenarios.Files, "*.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if name == "open-vswitch.yaml" || name == "linux.yaml" { // Package realnet compiles them.
			continue
		}
		if plan := compileFile(t, name, 0.002, 1); len(plan.Traces) == 0 {
			t.Errorf("%s has no traces", name)
		}
	}
}
