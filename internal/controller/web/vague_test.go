package web_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestInventoryPageEscapesNames(t *testing.T) {
	assertResponse(t, newSite().send(apitest.TracerToken, "/inventory?switch=host-1", nil), http.StatusOK, "&lt;b&gt;acme", "&lt;b&gt;net", "/?vm=%3cb%3ea%26b&amp;nic=eth0")
}

func TestVagueTicketsLeadToAFlowOnARealCluster(t *testing.T) {
	tab := startBrowser(t, "")
	cluster := startLab(t, "vague.yaml")
	tab.baseURL = cluster.find(`page is at (\S+)`)[0]
	tab.signIn("/", cluster.runShell("", `printf %s "$HOPTRACE_TOKEN"`, 0))
	const limits = " --packet-cap 100 --rate 50"
	expectTexts := func(output string, expectedTexts ...string) {
		t.Helper()
		for _, expected := range expectedTexts {
			if !strings.Contains(output, expected) {
				t.Errorf("expected %q in:\n%s", expected, output)
			}
		}
	}
	deniedVM, healthyVM := cluster.find(`# denied\n.* --vm (\S+) `)[0], cluster.find(`# healthy\n.* --vm (\S+) `)[0]
	endpoint := cluster.find(`# inbound\n.* -> (\S+)'`)[0]
	healthyID := strings.TrimSpace(cluster.runShell("", "hoptrace trace --no-wait --vm "+healthyVM+limits, 0))

	tab.open("/?packet_cap=100&rate=50")
	tab.fill("vm", deniedVM)
	tab.follow("#start")
	tab.waitForText("h1", "all sent traffic")
	tab.waitForText("#lost-flows", "denied at host-2")
	tab.waitForCount("#lost-flows a", 1)
	tab.inspectPage("lost-flows")
	id := tab.evaluate("location.pathname.split('/').pop()")
	tab.follow("#lost-flows a")
	tab.waitForText("#flow-echo", "Understood as udp ")
	tab.follow("#start")

	command := regexp.MustCompile(`hoptrace trace .*'udp .*:\* -> .*:443'`).FindString(cluster.runShell("", "hoptrace get "+id, 0))
	// The flow of a service lists its two connections.
	if output := cluster.runShell("", command+limits, 3); len(regexp.MustCompile(`--flow 'udp [\d.]+:\d+ -> `).FindAllString(output, -1)) != 2 {
		t.Errorf("expected two connections from %q in:\n%s", command, output)
	}
	tab.waitForText("#verdict", "rule 120")
	export := cluster.runShell("", "hoptrace get -o json "+id, 0)
	expectTexts(export, `"lost_flows"`)
	cluster.runShell(export, "hoptrace verify -", 0)
	cluster.runShell(strings.Replace(export, `"protocol": "udp"`, `"protocol": "sctp"`, 1), "hoptrace verify -", 6)
	expectTexts(cluster.runShell("", "hoptrace watch "+healthyID, 0), "Not covered: small flows, unanswered inbound traffic", "covered only as replies")
	expectTexts(cluster.runShell("vm,flow\n"+deniedVM+",\n,"+endpoint+"\n", "hoptrace batch -"+limits, 3), "rule 120", "rule 121")

	expectTexts(cluster.runShell("", "hoptrace inventory get --switch host-1", 0), deniedVM+" ", "healthy ")
	tab.open("/incidents")
	tab.follow("a[href='/inventory?switch=host-2']")
	tab.waitForText("#inventory-summary", "host-2 serves 1 tenant: 1 VM")
	tab.waitForText("#tenants", "denied")
	tab.inspectPage("inventory")
	tab.do(chromedp.EmulateViewport(390, 800))
	tab.inspectPage("inventory-narrow")

	tab.open("/?rerun=" + id)
	tab.fill("note", "again")
	tab.follow("#start")
	tab.waitForText("h1", "all sent traffic")
	tab.open("/")
	tab.fill("flow", endpoint)
	tab.waitForText("#flow-echo", "Understood as any "+endpoint)
	tab.follow("#start")
	tab.waitForText(".heading", "Inbound trace")
}
