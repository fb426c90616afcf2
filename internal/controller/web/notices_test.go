package web_test

import (
	"context"
	"errors"
	"html"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// faultyService is an apitest.Service with further incidents, and with outages of its store and its collectors.
type faultyService struct {
	*apitest.Service
	incidentCount                                             int
	isUnavailable, isArchiveUnavailable, areCollectorsStopped atomic.Bool
}

var errNoQuorum = connect.NewError(connect.CodeUnavailable, errors.New("the store has no quorum"))

func newFaultySite() (site, *faultyService) {
	service := &faultyService{Service: apitest.NewService()}
	return site{service.Service, web.NewHandler(service, rolelessAuthenticator{}, &apitest.SignOutLog{}, slog.Default())}, service
}

func (s *faultyService) ListTraces(ctx context.Context, request *connect.Request[pb.ListTracesRequest]) (*connect.Response[pb.ListTracesResponse], error) {
	if err := auth.Require(ctx, auth.RoleViewer); err != nil {
		return nil, err
	}
	switch {
	case s.isUnavailable.Load():
		return nil, errNoQuorum
	case s.isArchiveUnavailable.Load() && !request.Msg.GetRunningOnly():
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the bucket does not answer"))
	case request.Msg.GetNote() == "late" && request.Msg.GetPageToken() == "", request.Msg.GetNote() == "never":
		return connect.NewResponse(&pb.ListTracesResponse{NextPageToken: "3"}), nil
	case request.Msg.GetIncidentKey() != "":
		trace := apitest.GetExample("branches")
		trace.GetVerdict().GetDirections()[0].GetLossSites()[1].PacketCount = 1
		return connect.NewResponse(&pb.ListTracesResponse{Traces: []*pb.Trace{trace}}), nil
	}
	return s.Service.ListTraces(ctx, request)
}

func (s *faultyService) ListIncidents(_ context.Context, request *connect.Request[pb.ListIncidentsRequest]) (*connect.Response[pb.ListIncidentsResponse], error) {
	limit := int(request.Msg.GetLimit())
	if limit == 0 {
		limit = 50
	}
	incident := &pb.Incident{Key: "key", Site: apitest.GetExample("branches").GetVerdict().GetDirections()[0].GetLossSites()[1]}
	return connect.NewResponse(&pb.ListIncidentsResponse{Incidents: slices.Repeat([]*pb.Incident{incident}, min(s.incidentCount, limit, 1000))}), nil
}

func (s *faultyService) CancelTrace(ctx context.Context, request *connect.Request[pb.CancelTraceRequest]) (*connect.Response[pb.CancelTraceResponse], error) {
	switch {
	case s.isUnavailable.Load():
		return nil, errNoQuorum
	case s.areCollectorsStopped.Load():
		return connect.NewResponse(&pb.CancelTraceResponse{}), nil
	}
	return s.Service.CancelTrace(ctx, request)
}

const rolelessToken = "roleless-token"

// rolelessAuthenticator also accepts rolelessToken, as an OIDC token whose claims map to no role.
type rolelessAuthenticator struct{ apitest.Authenticator }

func (a rolelessAuthenticator) Authenticate(ctx context.Context, token string) (auth.Identity, error) {
	if token == rolelessToken {
		return auth.Identity{Name: "guest"}, nil
	}
	return a.Authenticator.Authenticate(ctx, token)
}

func TestHistoryShowsNoEmptyResultThatItDidNotFind(t *testing.T) {
	site, service := newFaultySite()
	for _, test := range []struct {
		path, expectedText string
		expectedStatus     int
	}{
		{"/traces?note=late", "/traces/counted", http.StatusOK}, {"/traces?note=never", "The search continues", http.StatusOK},
		{"/traces?until=2027-01-05", "before 2027-01-06 00:00:00 UTC", http.StatusOK},
		{"/traces?since=soon", "expected an age", http.StatusBadRequest}, {"/traces", "no quorum", http.StatusServiceUnavailable},
	} {
		service.isUnavailable.Store(test.expectedStatus == http.StatusServiceUnavailable)
		response := site.send(apitest.ViewerToken, test.path, nil)
		if assertResponse(t, response, test.expectedStatus, test.expectedText); strings.Contains(response.Body.String(), "No traces.") {
			t.Errorf("%s says that there are no traces", test.path)
		}
	}
}

func TestIncidentsAreWholeOrSayThatTheyAreNot(t *testing.T) {
	site, service := newFaultySite()
	for incidentCount, expectedRowCount := range map[int]int{62: 62, 1200: 1000} {
		service.incidentCount = incidentCount
		body := site.send(apitest.ViewerToken, "/incidents", nil).Body.String()
		if rowCount := strings.Count(body, "incident=key"); rowCount != expectedRowCount || strings.Contains(body, "incomplete") != (rowCount < incidentCount) {
			t.Errorf("%d incidents give %d rows, expected %d and a notice only if some are left out", incidentCount, rowCount, expectedRowCount)
		}
	}
}

func TestIncidentsStateWhenTheyWereRead(t *testing.T) {
	before := time.Now().Truncate(time.Second)
	match := regexp.MustCompile(`As of (\S+ \S+) UTC`).FindStringSubmatch(newSite().send(apitest.ViewerToken, "/incidents", nil).Body.String())
	if match == nil {
		t.Fatal("the page has no time")
	}
	if readTime, err := time.Parse(time.DateTime, match[1]); err != nil || readTime.Before(before) || readTime.After(time.Now()) {
		t.Errorf("the time is %q, expected that of the request: %v", match[1], err)
	}
}

func TestTracesOfAnIncidentNameItsSite(t *testing.T) {
	site, service := newFaultySite()
	service.incidentCount = 1
	link := regexp.MustCompile(`/traces\?incident=[^"]*`).FindString(site.send(apitest.ViewerToken, "/incidents", nil).Body.String())
	assertResponse(t, site.send(apitest.ViewerToken, html.UnescapeString(link), nil), http.StatusOK, "1/300 at router-4")
}

func TestFormNeedsNoArchive(t *testing.T) {
	site, service := newFaultySite()
	service.isArchiveUnavailable.Store(true)
	assertResponse(t, site.send(apitest.TracerToken, "/", nil), http.StatusOK, "Start trace", "recent traces could not be read: the bucket")
}

func TestCallerWithoutARoleCanSignOut(t *testing.T) {
	site, _ := newFaultySite()
	assertResponse(t, site.send(rolelessToken, "/", nil), http.StatusForbidden, "Sign out")
}

func TestQueryFillsTheChoicesOfTheForm(t *testing.T) {
	site := newSite()
	assertResponse(t, site.send(apitest.TracerToken, "/?probe=1&wait_for_loss=yes&direction=Forward", nil), http.StatusOK,
		`name="probe" value="true" checked`, `name="wait_for_loss" value="true" checked`, `<option value="forward" selected>`)
	assertResponse(t, site.send(apitest.TracerToken, "/?probe=maybe", nil), http.StatusBadRequest, "expected true or false")
}

func TestSignInLeadsToThePageThatWasAskedFor(t *testing.T) {
	site := newSite()
	const next = "/?note=https://tickets.example/4711"
	if location := site.send("", "/sign-in", url.Values{"token": {apitest.ViewerToken}, "next": {next}}).Header().Get("Location"); location != next {
		t.Errorf("location = %q, expected %q", location, next)
	}
	if location := site.send("", "/sign-in", nil).Header().Get("Location"); location != "/" {
		t.Errorf("/sign-in leads to %q, expected the form", location)
	}
}

// startRunningTrace leaves tab at the page of a new trace that runs until it is cancelled.
func startRunningTrace(tab *browser) {
	tab.open("/?vm=running&flow=" + url.QueryEscape(exampleFlow))
	tab.follow("#start")
	tab.waitForCount("#progress .canvas", 1)
}

func TestBrowserReportsTheFateOfACancellation(t *testing.T) {
	site, service := newFaultySite()
	tab := startBrowser(t, apitest.StartServer(t, site.handler).URL)
	tab.signIn("/", apitest.TracerToken)
	startRunningTrace(tab)
	tab.evaluate("fetch('/sign-out', {method: 'POST'}).then(() => '')")
	tab.follow("#cancel")
	tab.fill("token", apitest.TracerToken)
	tab.follow(".sign-in button")
	tab.waitForText("#cancellation-notice", "was not cancelled")

	service.areCollectorsStopped.Store(true)
	tab.follow("#cancel")
	tab.waitForText("#cancellation-notice", "The cancellation is stored")

	service.areCollectorsStopped.Store(false)
	service.isUnavailable.Store(true)
	tab.follow("#cancel")
	tab.waitForText("h1", "Cancellation not confirmed")
	service.isUnavailable.Store(false)
	tab.waitForCount("#verdict", 1)
}

func TestBrowserRepeatsASignInAndACancellationAfterAStart(t *testing.T) {
	site := &restartableSite{site: newSite(), startingHandler: web.NewStartingHandler()}
	tab := startBrowser(t, apitest.StartServer(t, site).URL)
	tab.open("/traces/denied")
	tab.fill("token", apitest.TracerToken)
	site.isStarting.Store(true)
	tab.follow(".sign-in button")
	tab.waitForText("#starting", "Trying again.")
	site.isStarting.Store(false)
	tab.waitForText("#verdict", "rule 120")

	startRunningTrace(tab)
	site.isStarting.Store(true)
	tab.follow("#cancel")
	tab.waitForText("main", "Trying again.")
	site.isStarting.Store(false)
	tab.waitForCount("#verdict", 1)
}

func TestBrowserLeavesAnUnavailablePage(t *testing.T) {
	site, service := newFaultySite()
	var historyRequestCount atomic.Int64
	tab := startBrowser(t, apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/traces":
			historyRequestCount.Add(1)
		case "/incidents":
			// The history can be served again, and would be reloaded, while this response is awaited.
			service.isUnavailable.Store(false)
			time.Sleep(4 * time.Second)
		}
		site.handler.ServeHTTP(writer, request)
	})).URL)
	service.isUnavailable.Store(true)
	tab.signIn("/traces", apitest.ViewerToken)
	tab.waitForText(".alert", "no quorum")
	tab.fill("vm", "typed")
	for initialCount := historyRequestCount.Load(); historyRequestCount.Load() < initialCount+2 && tab.ctx.Err() == nil; {
		time.Sleep(20 * time.Millisecond)
	}
	if value := tab.evaluate("document.querySelector('[name=vm]').value"); value != "typed" {
		t.Errorf("vm = %q after two retries, expected that the page was not reloaded", value)
	}
	tab.do(chromedp.Click(chromedp.CSS("nav a[href='/incidents']")))
	tab.waitForText("h1", "Incidents")

	service.isUnavailable.Store(true)
	tab.open("/traces")
	service.isUnavailable.Store(false)
	tab.waitForCount("tbody tr", 5)
}

func TestBrowserHidesAndLosesNoInput(t *testing.T) {
	site := newSite()
	tab := startBrowser(t, apitest.StartServer(t, site.handler).URL)
	tab.signIn("/?vm=denied&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
	tab.do(chromedp.Click(chromedp.CSS("summary")))
	tab.fill("packet_cap", "7")
	tab.follow("#start")
	tab.evaluate("history.back(), ''")
	tab.waitUntil("document.querySelector('[name=packet_cap]').value === '7' && document.querySelector('details').open")

	tab.evaluate("document.querySelector('[name=flow]').value = 'a: b\\n'.repeat(11600), ''")
	tab.fill("flow", "x")
	if message := tab.evaluate("document.querySelector('[name=flow]').validationMessage"); !strings.Contains(message, "at most 65536") {
		t.Errorf("the message on a paste of 58 KB is %q, expected the limit", message)
	}
}
