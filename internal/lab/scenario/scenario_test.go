package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const validScenario = `# A comment.
fleet: {hypervisor_count: 1000, router_count: 50, nat_count: 2}
defaults:
  trace: {packet_cap: 100}
flows:
  - &first
    name: generated
    path: &path [hypervisor, router, {role: router, branch_count: 3, link: vxlan_gpe}, nat, hypervisor]
    arrivals: &phases
      - {duration: 10s, per_second: 20}
      - {duration: 5s, count: 40}
    faults: [{kind: link_drop, hop: random, start: {min: 1s, max: 2s}}]
  - <<: *first
    name: merged
  - {name: aliased, path: *path, arrivals: *phases}
faults:
  - {kind: restart, switch: random, count: 100, start: 3s}
`

func parseValid(t *testing.T, content string) *Scenario {
	t.Helper()
	parsed, err := Parse("test.yaml", []byte(content))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestParseFillsInDefaults(t *testing.T) {
	parsed := parseValid(t, validScenario)
	for _, group := range parsed.Flows {
		if group.Trace.PacketCap != 100 || group.Trace.MarksPerSecond != 30 {
			t.Errorf("%s: trace = %+v, expected the file's cap 100 and the built-in rate 30", group.Name, group.Trace)
		}
		if first, second := group.Arrivals[0], group.Arrivals[1]; first.Count != 200 || *second.Start != 10*time.Second {
			t.Errorf("%s: first count = %d and second start = %s, expected 200 and 10s", group.Name, first.Count, *second.Start)
		}
		if link := group.PathMix[0].Path[3].Link; link != VXLANGPE {
			t.Errorf("%s: link of hop 3 = %s, expected that of the previous hop", group.Name, link)
		}
	}
}

func TestParseIgnoresEncodingAndLineEnds(t *testing.T) {
	expected := parseValid(t, validScenario)
	windowsText := strings.ReplaceAll(validScenario, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"CRLF": windowsText, "BOM": "\ufeff" + windowsText, "UTF-16": utf16Text, "document marker": "---\n" + validScenario + "\n\n",
	} {
		if actual := parseValid(t, content); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: scenario = %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestParseNamesLineKeyAndValue(t *testing.T) {
	const group = "flows:\n  - name: a\n    path: [h1, r1, h2]\n"
	for _, test := range []struct{ content, expectedError string }{
		{"", "has 0 YAML documents"},
		{"flows: [", "test.yaml:1:"},
		{"description: x\n", "flows is empty"},
		{group + "    packets: {}\n", `test.yaml:4: flows[0] has the unknown key "packets", expected one of: name,`},
		{group + "    name: b\n", "test.yaml:4:"},
		{group + "    trace:\n      window: 5\n", `test.yaml:5: flows[0].trace.window is "5", expected a duration with a unit`},
		{group + "    trace: {packet_cap: 1.5}\n", `test.yaml:4: flows[0].trace.packet_cap is "1.5", expected a whole number`},
		{group + "    trace: {packet_cap: -1}\n", "test.yaml:4: flows[0].trace.packet_cap is -1, expected 1 to 16384"},
		{group + "    faults: [{kind: explode, hop: 1}]\n", `flows[0].faults[0].kind is "explode", expected one of: acl_deny,`},
		{group + "    faults: [{kind: silent_drop}]\n", "needs the key hop"},
		{group + "    faults: [{kind: silent_drop, hop: 1, probability: 0}]\n", "probability is 0"},
		{group + "    faults: [{kind: silent_drop, hop: 1, rule_id: x}]\n", "rule_id does not apply to kind silent_drop"},
		{group + "    faults: [{kind: link_drop, hop: last}]\n", `hop is "last", which matches no hop`},
		{group + "    faults: [{kind: link_delay, hop: 1, delay: 2s}]\n", "not below cluster.transit_bound 1s"},
		{group + "    faults: [{kind: silent_drop, hop: 1, direction: reply}]\n", "traffic.replies is not true"},
		{group + "    faults: [{kind: empty_disk, controller: leader}]\n", "belongs in the faults of the scenario"},
		{group + "faults:\n  - {kind: kill, controller: controller-4}\n", `test.yaml:5: faults[0].controller is "controller-4"`},
		{group + "faults: [{kind: kill, collector: all, after_backlog: true}]\n", "one hold_records with until_record_count; there are 0"},
		{group + "faults: [{kind: slow_arming, switch: all}]\n", "needs the key delay"},
		{group + "faults: [{kind: power_loss, switch: all, zone: zone-1}]\n", "faults[0].zone needs fleet.zone_count"},
		{group + "fleet: {hypervisor_count: 2, zone_count: 2}\nfaults: [{kind: kill, switch: all, zone: zone-3}]\n", "expected one of: zone-1, zone-2"},
		{group + "fleet: {hypervisor_count: 2, has_failover_pairs: true}\n", "needs a zone_count of 2 or more"},
		{group + "cluster: {uses_trunks: true}\n", "switch_process_count is 0, expected 1 to 512"},
		{group + "cluster: {uses_trunks: true, switch_process_count: 2}\nfaults: [{kind: kill_process, switch: h1, duration: 1s}]\n", "with cluster.uses_trunks"},
		{group + "    caller: nobody\n", `flows[0].caller is "nobody", expected the name of one of clients.callers`},
		{group + "clients: {callers: [{name: a, class: urgent}]}\n", `class is "urgent", expected one of: interactive, batch`},
		{group + "targets: [{key: wait_p99_s}]\n", "targets[0] needs a key of the report, and min or max"},
		{group + "    expect: {outcome: lost}\n", `expect.outcome is "lost", expected one of: denied,`},
		{group + "  - name: a\n    path: [h1]\n", `test.yaml:4: flows[1].name is "a", which an earlier group has too`},
		{"flows: [{name: a, path: [h1, router, h2]}]\n", "the scenario has no fleet"},
		{"flows: [{name: a, path: [h1, r1, r2, r1, h2]}]\n", "visits r1 again"},
		{"flows: [{name: a, path: [h1, outside, h2]}]\n", "can only be one end"},
		{"flows: [{name: a, path: [h1, r1, {switches: [h2, h3]}]}]\n", "needs a load_balancer"},
		{"flows: [{name: a, path: [h1, h2], arrivals: [{count: 2000000}, {count: 1}]}]\n", "expected at most 2000000"},
		{"cluster: {controller_count: 2}\n" + group, `test.yaml:1: cluster.controller_count is "2", expected one of: 1, 3, 5`},
	} {
		if _, err := Parse("test.yaml", []byte(test.content)); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("Parse(%q) = %v, expected an error with %q", test.content, err, test.expectedError)
		}
	}
}

func TestParseRefusesExponentialAliases(t *testing.T) {
	repeat := func(alias string) string { return strings.Repeat(", *"+alias, 200) }
	content := fmt.Sprintf("flows: [&g {name: a, path_mix: [&m {path: [&h {switches: [&s x%s]}%s]}%s]}%s]\n",
		repeat("s"), repeat("h"), repeat("m"), repeat("g"))
	if _, err := Parse("test.yaml", []byte(content)); err == nil || !strings.Contains(err.Error(), "once its aliases are expanded") {
		t.Errorf("Parse = %v, expected a refusal of the expanded size", err)
	}
}

func TestScaleShrinksCountsAndKeepsTimings(t *testing.T) {
	parsed := parseValid(t, validScenario)
	if err := parsed.Scale(0.05); err != nil {
		t.Fatal(err)
	}
	if fleet := parsed.Fleet; fleet.HypervisorCount != 50 || fleet.RouterCount != 4 || fleet.NATCount != 2 {
		t.Errorf("fleet = %+v, expected 50 hypervisors, the 4 routers of the path and 2 NATs", fleet)
	}
	for _, group := range parsed.Flows {
		if phase := group.Arrivals[0]; phase.Count != 10 || phase.Duration != 10*time.Second {
			t.Errorf("%s: phase = %+v, expected 10 arrivals in 10s", group.Name, phase)
		}
	}
	if count := parsed.Faults[0].Count; count != 5 {
		t.Errorf("fault count = %d, expected 5", count)
	}
	if err := parsed.Scale(0); err == nil {
		t.Error("Scale(0) succeeded, expected an error")
	}
}

func TestManualNamesEveryKeyAndKind(t *testing.T) {
	manual, err := os.ReadFile(filepath.Join("..", "..", "..", "scenarios", "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	var addKeys func(reflect.Type)
	addKeys = func(valueType reflect.Type) {
		if valueType == reflect.TypeFor[RealNetwork]() {
			return // It has a page of its own.
		}
		switch valueType.Kind() {
		case reflect.Pointer, reflect.Slice:
			addKeys(valueType.Elem())
		case reflect.Struct:
			names = append(names, listKeys(valueType)...)
			for index := range valueType.NumField() {
				if fieldType := valueType.Field(index).Type; fieldType != reflect.PointerTo(valueType) {
					addKeys(fieldType)
				}
			}
		default:
		}
	}
	addKeys(reflect.TypeFor[Scenario]())
	addKeys(reflect.TypeFor[Machines]())
	for kind := range kindRules {
		names = append(names, string(kind))
	}
	for _, name := range names {
		if !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("scenarios/README.md does not mention `%s`", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validScenario))
	f.Add([]byte("flows: [{name: a, path: [outside, g, {switch: l, role: load_balancer}, h], faults: [{kind: migrate, hop: last}]}]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := Parse("fuzz.yaml", content); err != nil && !strings.HasPrefix(err.Error(), "fuzz.yaml") {
			t.Errorf("error %q does not start with the file name", err)
		}
	})
}
