package daemon_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listDashboardQueries replaces Grafana's variables.
func listDashboardQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile("../../../packaging/dashboard.json")
	testrequire.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testrequire.NoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$__rate_interval", "1m", "$job", "hoptrace").Replace(target.Expr))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

type alertRule struct{ Alert, Expr string }

func listAlertRules(t *testing.T) (rules []alertRule) {
	content, err := os.ReadFile("../../../packaging/alerts.yaml")
	testrequire.NoError(t, err)
	var file struct{ Groups []struct{ Rules []alertRule } }
	testrequire.NoError(t, yaml.Unmarshal(content, &file))
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	if len(rules) == 0 {
		t.Fatal("alerts.yaml has no rules")
	}
	return rules
}

var (
	selectorPattern   = regexp.MustCompile(`\b((?:hoptrace|etcd|process|go)_\w+)(\{[^}]*\})?`)
	exactLabelPattern = regexp.MustCompile(`\w+="[^"]*"`)
)

func TestDashboardAndAlertsUseOnlyExportedSeries(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	// No trace has been submitted: an alert on an increase needs its series from the start.
	metrics := cluster.controllers[0].getMonitoringPage("/metrics") + "\n" + collector.getMonitoringPage("/metrics")
	queries := listDashboardQueries(t)
	for _, rule := range listAlertRules(t) {
		queries = append(queries, rule.Expr)
	}
	for number, reason := range pb.InconclusiveReason_name {
		if number != 0 {
			queries = append(queries, fmt.Sprintf(`hoptrace_collector_verdicts_total{outcome="inconclusive", reason=%q}`, reason))
		}
	}
	for number, outcome := range pb.Outcome_name {
		if number != 0 {
			queries = append(queries, fmt.Sprintf(`hoptrace_collector_verdicts_total{outcome=%q}`, outcome))
		}
	}
	for _, selector := range selectorPattern.FindAllStringSubmatch(strings.Join(queries, "\n"), -1) {
		if strings.HasPrefix(selector[1], "hoptrace_agent_") {
			continue // TestDropHistoryFollowsAPortToAnotherNetwork looks these up at a running agent.
		}
		labels := exactLabelPattern.FindAllString(selector[2], -1)
		if !slices.ContainsFunc(strings.Split(metrics, "\n"), func(series string) bool {
			hasName := strings.HasPrefix(series, selector[1]+"{") || strings.HasPrefix(series, selector[1]+" ")
			return hasName && !slices.ContainsFunc(labels, func(label string) bool { return !strings.Contains(series, label) })
		}) {
			t.Errorf("no node exports %s", selector[0])
		}
	}
}

func TestDashboardQueriesAreValid(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for index, query := range listDashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query_%d, expr: %q}\n", index, query)
	}
	path := t.TempDir() + "/rules.yaml"
	testrequire.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
	if output, err := exec.CommandContext(t.Context(), "promtool", "check", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
