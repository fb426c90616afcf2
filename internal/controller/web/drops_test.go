package web_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestDropsPageOffersTracesOnlyToTracers(t *testing.T) {
	s := newSite()
	assertResponse(t, s.send(apitest.TracerToken, "/drops?vm=vm-1&port=1", nil), http.StatusOK, "<button>Trace</button>", "were ignored: port")
	assertResponse(t, s.send(apitest.TracerToken, "/drops?vm=vm-1&since=soon", nil), http.StatusBadRequest, "since is", `value="soon"`)
	if page := s.send(apitest.ViewerToken, "/drops?vm=vm-1", nil).Body.String(); strings.Contains(page, "<button>Trace") || !strings.Contains(page, "rule 120") {
		t.Errorf("a viewer's page has a button that starts a trace, or lacks the causes:\n%s", page)
	}
}

func TestBrowserPlotsDrops(t *testing.T) {
	tab := startBrowser(t, apitest.StartServer(t, newSite().handler).URL)
	tab.signIn("/drops?vm=vm-42&since=12h", apitest.TracerToken)
	tab.waitForText(".drops", "The highest bar is 4570 packets in 3 minutes.")
	tab.waitForCount(".timeline .loss", 11)
	tab.waitForCount(".timeline .unproven", 1)
	tab.waitForText(".drops:not(:has(.timeline)) .periods", "unknown: the agent does not answer")
	tab.waitForCount("main img", 0)
	// The bar of 03:00 begins in the middle of the 12 hours.
	tab.waitUntil(`(() => {
		const plot = document.querySelector('.timeline'), bar = [...plot.children].find((path) => path.textContent.startsWith('03:00:00 to'));
		return Math.abs(bar.getBoundingClientRect().left - plot.getBoundingClientRect().left - plot.clientWidth / 2) < 2;
	})()`)
	tab.inspectPage("drops")
	tab.do(chromedp.EmulateViewport(390, 800))
	tab.inspectPage("drops-narrow")
}

func TestDropsLeadToAVerdictOnARealCluster(t *testing.T) {
	tab := startBrowser(t, "")
	cluster := startLab(t, "drops.yaml")
	tab.baseURL = cluster.find(`page is at (\S+)`)[0]
	// The commands repeat until a packet has been dropped.
	waitForOutput := func(line, text string) string {
		return cluster.runShell("", "for attempt in $(seq 300); do output=$("+line+"); case $output in *'"+text+"'*) echo \"$output\"; exit;; esac; sleep 0.1; done; echo \"$output\"; exit 1", 0)
	}
	waitForOutput("hoptrace check", "Of 4 switches, 4 can be traced in full")
	waitForOutput("hoptrace drops --switch router-1 -o json", `"reason": "no_route"`)
	ofSwitch := waitForOutput("hoptrace drops --switch host-2 --since 12h", "denied: rule 120")
	receiver := regexp.MustCompile(`--vm '(\S+)'`).FindStringSubmatch(ofSwitch)[1]
	if text := cluster.runShell("", "hoptrace drops --vm "+cluster.find(`# denied\n.* --vm (\S+) `)[0], 0); !strings.Contains(text, "is unknown. No drop was counted in the rest.") {
		t.Errorf("the sender's switch drops nothing and has just started, but has:\n%s", text)
	}

	tab.signIn("/", cluster.runShell("", `printf %s "$HOPTRACE_TOKEN"`, 0))
	tab.follow("nav a[href='/drops']")
	tab.fill("vm", receiver)
	tab.fill("since", "5m")
	tab.follow("#show-drops")
	tab.waitForText(".causes", "denied: rule 120")
	tab.waitForText(".timeline .loss", "packet")
	tab.waitForText(".timeline .unproven", "the agent was not counting")
	tab.inspectPage("cluster-drops")
	tab.follow(".causes button")
	tab.waitForText("#verdict", "rule 120")

	cluster.runShell("", "hoptrace-lab fault inject stop_agent switch=host-2", 0)
	if text := cluster.runShell("", "hoptrace drops --vm "+receiver, 5); !strings.Contains(text, "unknown: the agent does not answer") || strings.Contains(text, "rule 120") {
		t.Errorf("the agent is down, but its switch has:\n%s", text)
	}
}
