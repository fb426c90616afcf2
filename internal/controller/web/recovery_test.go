package web_test

import (
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

// restartableSite serves the page of a starting controller while isStarting is set.
type restartableSite struct {
	site
	isStarting      atomic.Bool
	startingHandler http.Handler
}

func (s *restartableSite) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.isStarting.Load() {
		s.startingHandler.ServeHTTP(writer, request)
	} else {
		s.handler.ServeHTTP(writer, request)
	}
}

func TestBrowserSurvivesARestartOfItsController(t *testing.T) {
	site := &restartableSite{site: newSite(), startingHandler: web.NewStartingHandler()}
	server := apitest.StartServer(t, site)
	tab := startBrowser(t, server.URL)
	tab.signIn("/?vm=running&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
	site.isStarting.Store(true)
	tab.follow("#start")
	tab.waitForText("h1", "Starting")
	site.isStarting.Store(false)
	tab.follow("#starting button")
	tab.waitForCount("#progress .canvas", 1)

	site.isStarting.Store(true)
	server.CloseClientConnections()
	tab.waitForText("h1", "Starting")
	tab.inspectPage("starting")
	site.service.SetVerdict("trace-1", "denied")
	site.isStarting.Store(false)
	tab.waitForText("#verdict", "rule 120")
}

func TestBrowserOutlastsTheErrorsOfALoadBalancer(t *testing.T) {
	statuses := []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusTooManyRequests, http.StatusBadGateway}
	site := &restartableSite{site: newSite()}
	var probeCount atomic.Int32
	site.startingHandler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "No backend is ready", statuses[int(probeCount.Load())%len(statuses)])
		if request.Method == http.MethodHead && int(probeCount.Add(1)) == len(statuses) {
			site.service.SetVerdict("trace-1", "denied")
			site.isStarting.Store(false)
		}
	})
	server := apitest.StartServer(t, site)
	tab := startBrowser(t, server.URL)
	tab.signIn("/?vm=running&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
	tab.follow("#start")
	tab.waitForCount("#progress .canvas", 1)
	site.isStarting.Store(true)
	server.CloseClientConnections()
	tab.waitForText("#verdict", "rule 120")
}

func TestBrowserKeepsTheFormWhenTheSessionEnds(t *testing.T) {
	site := newSite()
	tab := startBrowser(t, apitest.StartServer(t, site.handler).URL)
	tab.signIn("/", apitest.TracerToken)
	const pasted, note = "Source IP: 10.0.1.5\nDestination IP: 10.0.2.9\nProtocol: TCP", `"ticket" <4711>`
	tab.fill("vm", "denied")
	tab.fill("flow", pasted)
	tab.fill("note", note)
	tab.evaluate("fetch('/sign-out', {method: 'POST'}).then(() => '')")
	tab.follow("#start")
	for _, token := range []string{"mistyped", apitest.TracerToken} {
		tab.waitForText(".sign-in", "keeps what you entered")
		tab.fill("token", token)
		tab.follow(".sign-in button")
	}
	if actual := tab.evaluate("document.querySelector('[name=flow]').value"); actual != pasted {
		t.Errorf("flow = %q after signing in, expected %q", actual, pasted)
	}
	tab.follow("#start")
	if requests := site.service.ListRequests(); len(requests) != 1 || requests[0].GetNote() != note {
		t.Errorf("requests = %v, expected one with the note", requests)
	}
}

func TestAnIgnoredConditionIsShownBeforeATraceStarts(t *testing.T) {
	site, form := newSite(), url.Values{"vm": {"denied"}, "flow": {"tcp and src 10.0.1.5 and dst 10.0.2.9 and vlan 7 and tcp[13] & 2 != 0"}}
	response := site.send(apitest.TracerToken, "/traces", form)
	assertResponse(t, response, http.StatusOK, "Ignored: vlan 7", "No trace was started yet")
	_, digest, _ := strings.Cut(response.Body.String(), `name="shown" value="`)
	digest, _, _ = strings.Cut(digest, `"`)
	assertResponse(t, site.send(apitest.TracerToken, "/flow", form), http.StatusOK, "Ignored: vlan 7", digest)
	form.Set("shown", digest)
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form), http.StatusSeeOther)
	if requests := site.service.ListRequests(); len(requests) != 1 || requests[0].GetFilter().GetTcpFlags() != 2 {
		t.Errorf("requests = %v, expected one for SYN packets", requests)
	}
}

func TestARerunWithoutProbesTracesBothDirections(t *testing.T) {
	site := newSite()
	form := url.Values{"vm": {"denied"}, "flow": {exampleFlow}, "probe": {"true"}, "direction": {"forward"}}
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form), http.StatusSeeOther)
	assertResponse(t, site.send(apitest.TracerToken, "/?rerun=trace-1", nil), http.StatusOK, `name="probe" value="true" checked`, `<option value="forward" >`)
	form.Del("probe")
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form), http.StatusSeeOther)
	assertResponse(t, site.send(apitest.TracerToken, "/?rerun=trace-2", nil), http.StatusOK, `<option value="forward" selected>`)
}

func TestBrowserWaitsForTheQuorumOfARealCluster(t *testing.T) {
	tab := startBrowser(t, "")
	cluster := startLab(t, "cluster.yaml")
	tab.baseURL = cluster.find(`page is at (\S+)`)[0]
	id := strings.TrimSpace(cluster.runShell("", cluster.find(`# denied\n(.*)`)[0]+" --rate 1 --no-wait", 0))
	tab.signIn("/traces/"+id, cluster.runShell("", `printf %s "$HOPTRACE_TOKEN"`, 0))
	tab.waitForCount("#progress .canvas", 1)
	cluster.runShell("", "hoptrace-lab fault inject kill controller=controller-2 && hoptrace-lab fault inject kill controller=controller-3 && "+
		"hoptrace-lab fault inject kill controller=controller-1 duration=1s", 0)
	tab.waitForText("h1", "Starting")
	cluster.runShell("", "hoptrace-lab fault clear all && hoptrace cancel --retry-timeout 1m "+id, 0)
	tab.waitForText("#verdict", "rule 120")
}
