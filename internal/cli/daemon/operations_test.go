package daemon_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const packagingDirectory = "../../../packaging"

var traceIDPattern = regexp.MustCompile(`"id":\s*"([^"]+)"`)

// importInventory imports one VM whose switch has no agent, so its traces end with hop_unreachable.
func (c *testCluster) importInventory() {
	c.writeFile("inventory.jsonl", fmt.Sprintf(`{"kind":"switch","id":"hv-1","agent_address":"%s:7009"}
{"kind":"network","id":"net-1","tenant":"tenant-1"}
{"kind":"nic","vm":"vm-1","name":"eth0","switch_id":"hv-1","network_id":"net-1","addresses":["10.0.1.5"]}
`, c.controllers[0].host))
	c.run("inventory import inventory.jsonl")
}

func (c *testCluster) submitTrace(arguments ...string) (traceID string) {
	output := c.run("trace --vm vm-1 --deadline 1s --no-wait -o json", append(arguments, "--flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443")...)
	match := traceIDPattern.FindStringSubmatch(output)
	if match == nil {
		c.t.Fatalf("the output has no trace ID: %s", output)
	}
	return match[1]
}

func (c *testCluster) waitForOutput(commandLine, expectedText string) {
	c.t.Helper()
	testrequire.WaitUntil(c.t, testTimeout, fmt.Sprintf("hoptrace %s prints %q", commandLine, expectedText), func() bool {
		output, _ := c.tryCommand(commandLine)
		return strings.Contains(output, expectedText)
	})
}

func (c *testCluster) startCollector(arguments ...string) *testNode {
	collector := c.defineNode("collector", fmt.Sprint("k", c.collectorCount))
	c.collectorCount++
	collector.launch(append(arguments, "--listen-address", collector.host+":7444")...)
	waitUntilReady(collector)
	return collector
}

func TestControllerIsReplacedAndClusterRestarted(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.importInventory()
	traceIDs := []string{cluster.submitTrace()}

	added := cluster.defineController()
	cluster.controllers[0].kill()
	cluster.controllers = cluster.controllers[1:]
	cluster.run("member remove c0")
	cluster.expectFailure("member remove c0", `no member has name "c0"`)
	cluster.expectFailure("member add c3 nowhere", `peer address of member "c3" is "nowhere"`)
	cluster.run("member add c3 " + added.host + ":7002")
	traceIDs = append(traceIDs, cluster.submitTrace())
	added.launchEmbedded()
	waitUntilReady(added)
	for _, controller := range cluster.controllers {
		controller.terminate()
		traceIDs = append(traceIDs, cluster.submitTrace())
		controller.launchEmbedded()
		waitUntilReady(controller)
	}
	if members := cluster.run("member list"); strings.Count(members, "true") != 3 || strings.Contains(members, "c0") {
		t.Errorf("members are\n%s\nexpected c1, c2 and c3, all reachable", members)
	}
	for _, traceID := range traceIDs {
		cluster.waitForOutput("get -o json "+traceID, "hop_unreachable")
	}
	collector.terminate()
}

func TestCollectorLearnsOfOtherControllers(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	collector := cluster.startCollector("--store-endpoints", cluster.controllers[0].host+":7001")
	cluster.importInventory()
	testrequire.WaitUntil(t, testTimeout, "the collector logs the endpoints of the other controllers", func() bool {
		log, err := os.ReadFile(cluster.getPath(collector.name + ".log"))
		return err == nil && strings.Contains(string(log), cluster.controllers[1].host) && strings.Contains(string(log), cluster.controllers[2].host)
	})
	cluster.controllers[0].kill()
	cluster.waitForOutput("get -o json "+cluster.submitTrace(), "hop_unreachable")
	collector.terminate()
}

func TestWaitingControllerExplainsAndAcceptsVouch(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.importInventory()
	waiting := cluster.controllers[1]
	vouchCommand := "member vouch --certificate-directory c0 " + waiting.host + ":7002"
	cluster.expectFailure(vouchCommand, "is not waiting")
	cluster.controllers[2].kill()
	waiting.kill()
	waiting.launchEmbedded()
	testrequire.WaitUntil(t, testTimeout, "/readyz names the missing member", func() bool { return strings.Contains(waiting.getMonitoringPage("/readyz"), "missing: [c2]") })
	cluster.expectFailure("status --retry-timeout 1s --server "+waiting.host+":7443", "missing: [c2]")
	cluster.run(vouchCommand)
	waitUntilReady(waiting)
	cluster.run("inventory get vm-1")
}

func TestBackupIsRestoredIntoNewCluster(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.importInventory()
	traceID := cluster.submitTrace()
	cluster.run("backup saved")
	cluster.expectFailure("restore saved", "restore into an empty store")

	controller := cluster.controllers[0]
	controller.terminate()
	testrequire.NoError(t, os.RemoveAll(controller.getDataDirectory()))
	controller.launchEmbedded()
	waitUntilReady(controller)
	backup, err := os.ReadFile(cluster.getPath("saved"))
	testrequire.NoError(t, err)
	cluster.writeFile("truncated", string(backup[:len(backup)-2]))
	cluster.expectFailure("restore tokens", "invalid backup")
	cluster.expectFailure("restore truncated", "invalid backup")
	// This fault is found only after the restore has written to the store.
	cluster.writeFile("extended", string(backup)+"trailing bytes")
	cluster.expectFailure("restore extended", "serves nothing until a restore succeeds")
	controller.terminate()
	controller.launchEmbedded()
	cluster.run("restore saved")

	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	cluster.waitForOutput("get -o json "+traceID, "restored_from_backup")
	laterID := cluster.submitTrace()
	if laterID == traceID {
		t.Errorf("a trace after the restore has ID %s again", traceID)
	}
	// Another restore of the backup can have given this tag to another trace.
	tag, suffix, _ := traceid.ParseWithSuffix(laterID)
	otherID := traceid.FormatWithSuffix(tag, suffix%7+1)
	cluster.expectFailure("cancel "+otherID, "not found")
	cluster.expectFailure("get "+otherID, "not found")
	cluster.waitForOutput("get -o json "+laterID, "hop_unreachable")
}

func TestOnlyAdminsAdminister(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	cluster.writeFile("tracer-token", cluster.run("token create --token-file tokens --name support --role tracer"))
	cluster.waitForOutput("status --token-file tracer-token", "support")
	for _, commandLine := range []string{"member list", "member remove c0", "member add c1 c1.invalid:1", "backup saved", "restore tokens"} {
		cluster.expectFailure(commandLine+" --token-file tracer-token", "expected at least admin")
	}
	if _, err := os.Stat(cluster.getPath("saved")); err == nil {
		t.Error("a refused backup left a file")
	}
	cluster.run("token revoke --token-file tokens --name support")
	cluster.waitForOutput("status --token-file tracer-token", "not valid")
}

func TestExternalEtcd(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	controller := cluster.defineController()
	cluster.startExternalEtcd(controller.host, "ca/ca.pem")
	controller.launch(controller.listExternalEtcdArguments()...)
	waitUntilReady(controller)
	collector := cluster.startCollector("--store-endpoints", cluster.joinAddresses(7003))
	cluster.importInventory()
	cluster.waitForOutput("get -o json "+cluster.submitTrace(), "hop_unreachable")
	cluster.expectFailure("member list", "external etcd")
	cluster.run("backup saved")
	controller.terminate()
	collector.terminate()
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	host := cluster.defineController().host
	cluster.writeFile("misspelled.yaml", "retension: 1h\n")
	withoutTokens := fmt.Sprintf("controller --certificate-directory c0 --api-address %[1]s:7443 --data-directory data --store-address %[1]s:7001 --initial-cluster c0=%[1]s:7002", host)
	controller := withoutTokens + " --token-file tokens "
	for commandLine, expectedMessage := range map[string]string{
		withoutTokens:                                           "the API has no anonymous access",
		controller + "--name c1":                                `--name is "c1", expected "c0"`,
		controller + "--config misspelled.yaml":                 `line 1: key "retension": unknown key`,
		controller + "--initial-cluster c0=h:1":                 `--initial-cluster has "c0" twice`,
		controller + "--initial-cluster c1=:7002":               `peer address of member "c1" is ":7002"`,
		controller + "--peer-address h:1":                       `--peer-address is "h:1"`,
		controller + "--max-packet-cap 0":                       "the maximum packet cap is 0",
		controller + "--store-endpoints h:1 --store-history 1m": "none of the others can be",
		controller + "--oidc-role sre=root":                     `role is "root"`,
		controller + "--metrics-address no-port":                `--metrics-address is "no-port"`,
		controller + "--certificate-directory ca":               "ca/node.pem",
		"certs init --ca-directory ca":                          "never replaced",
		"certs renew --ca-directory ca c0 absent":               "absent/node.pem",
		"token revoke --token-file tokens --name ab":            `no token with name "ab"`,
		"collector --certificate-directory c0 --store-endpoints h:1 --listen-address h:1 --store-ca-file x":                                                                  "no access to an external etcd",
		"controller --certificate-directory c0 --token-file tokens --api-address h:1 --data-directory data --store-endpoints h:1 --store-ca-file x --initial-cluster c0=h:2": "--store-address is empty",
		"controller --certificate-directory c0 --token-file tokens --api-address h:1 --data-directory data --store-endpoints h:1":                                            "--initial-cluster and --archive-url are empty",
		controller + "--evidence-retention 800h":                                                "--evidence-retention is 800h",
		controller + "--archive-url https://127.0.0.1/bucket":                                   "need each other",
		controller + "--switch-down-after 0s":                                                   "--switch-down-after is 0s",
		"member promote":                                                                        `unknown command "promote"`,
		"certs issue --ca-directory ca --role agent --name a --output-directory c0":             "must not have a node-key.pem",
		"collector --certificate-directory c0 --store-endpoints h:1 --listen-address h:1":       "expected role collector",
		"collector --certificate-directory c0 --store-endpoints h:1 --listen-address 0.0.0.0:1": "controllers can dial",
	} {
		cluster.expectFailure(commandLine, expectedMessage)
	}
}

// TestPackagedFilesMatchPrograms starts nodes from the example configurations, and looks up every
// metric of the alert rules in what they export.
func TestPackagedFilesMatchPrograms(t *testing.T) {
	t.Parallel()
	configDirectory, err := filepath.Abs(filepath.Join(packagingDirectory, "config"))
	testrequire.NoError(t, err)
	cluster := newTestCluster(t)
	controller := cluster.defineController()
	controller.arguments = append(controller.arguments, "--config", filepath.Join(configDirectory, "controller.yaml"), "--peer-listen-address", controller.host+":7002")
	controller.launchEmbedded()
	waitUntilReady(controller)
	collector := cluster.startCollector("--config", filepath.Join(configDirectory, "collector.yaml"),
		"--store-endpoints", cluster.joinAddresses(7001), "--advertise-address", controller.host+":7009")
	cluster.importInventory()
	cluster.waitForOutput("get -o json "+cluster.submitTrace(), "hop_unreachable")

	rules, err := os.ReadFile(filepath.Join(packagingDirectory, "alerts.yaml"))
	testrequire.NoError(t, err)
	metricNames := regexp.MustCompile(`\b(hoptrace|etcd)_\w+`).FindAllString(string(rules), -1)
	if len(metricNames) == 0 {
		t.Fatal("the alert rules name no metric")
	}
	for _, name := range metricNames {
		if strings.HasPrefix(name, "hoptrace_agent_") {
			continue // TestDropHistoryFollowsAPortToAnotherNetwork looks these up at a running agent.
		}
		testrequire.WaitUntil(t, testTimeout, "a node exports "+name, func() bool {
			return regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(controller.getMonitoringPage("/metrics") + collector.getMonitoringPage("/metrics"))
		})
	}
	if page := controller.getMonitoringPage("/debug/pprof/"); !strings.Contains(page, "404") {
		t.Errorf("/debug/pprof/ answered %.80q without --pprof, expected 404", page)
	}
}

func TestAlertRulesFire(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	for _, arguments := range [][]string{{"check", "rules", "alerts.yaml"}, {"test", "rules", "alerts_test.yaml"}} {
		command := exec.Command("promtool", arguments...)
		command.Dir = packagingDirectory
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", strings.Join(arguments, " "), err, output)
		}
	}
}

func TestRestoreNeedsEveryControllerUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	original := startTestCluster(t, 1)
	original.importInventory()
	original.run("backup saved")
	cluster := startTestCluster(t, 3)
	cluster.controllers[2].terminate()
	cluster.waitForOutput("restore "+original.getPath("saved"), "hoptrace member remove")
	cluster.waitForOutput("member remove c2", "Removed")
	cluster.waitForOutput("restore "+original.getPath("saved"), "Restored")
	cluster.run("inventory get vm-1")
}
