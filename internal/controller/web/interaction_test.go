package web_test

import (
	"context"
	"errors"
	"html"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// formService dates each new trace now, refuses a request with the text of a note that begins with "refuse ", and keeps the last list's filters.
type formService struct {
	*apitest.Service
	lastFilter atomic.Pointer[pb.ListTracesRequest]
}

func newFormSite() (site, *formService) {
	service := &formService{Service: apitest.NewService()}
	return site{service.Service, web.NewHandler(service, apitest.Authenticator{}, &apitest.SignOutLog{}, slog.Default())}, service
}

func (s *formService) CreateTrace(ctx context.Context, request *connect.Request[pb.CreateTraceRequest]) (*connect.Response[pb.CreateTraceResponse], error) {
	if text, isRefused := strings.CutPrefix(request.Msg.GetRequest().GetNote(), "refuse "); isRefused {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New(text))
	}
	response, err := s.Service.CreateTrace(ctx, request)
	if err == nil {
		response.Msg.Trace = proto.CloneOf(response.Msg.GetTrace())
		response.Msg.Trace.SubmitTime = timestamppb.Now()
	}
	return response, err
}

func (s *formService) ListTraces(ctx context.Context, request *connect.Request[pb.ListTracesRequest]) (*connect.Response[pb.ListTracesResponse], error) {
	s.lastFilter.Store(request.Msg)
	return s.Service.ListTraces(ctx, request)
}

func TestDoubleClickWithoutJavaScriptShowsTheNewTrace(t *testing.T) {
	site, _ := newFormSite()
	for range 2 {
		form := url.Values{"nonce": {"n"}, "vm": {"denied"}, "flow": {exampleFlow}}
		if location := site.send(apitest.TracerToken, "/traces", form).Header().Get("Location"); location != "/traces/trace-1" {
			t.Errorf("location = %q, expected the trace without a notice", location)
		}
	}
}

func TestRefusalsUseTheLabelsOfTheFormAndMarkTheirInput(t *testing.T) {
	site, _ := newFormSite()
	markedInput := regexp.MustCompile(`name="(\w+)"[^>]* aria-invalid="true"`)
	for _, test := range []struct{ name, value, expectedInput, expectedText string }{
		{"rate", "fast", "rate", `“Marks per second” is "fast", expected`},
		{"tcp_flags", "packet_cap", "tcp_flags", `“TCP flags” is "packet_cap", expected`},
		{"flow", "db -> 10.0.2.9", "flow", "address is missing"},
		{"note", "refuse marks_per_second is 9999, expected 0.01 to 1000", "rate", "“Marks per second” is 9999"},
		{"note", `refuse flow.source_address is 10.0.0.1, a public address of nic "vm/nic"`, "flow", `the flow's source address is 10.0.0.1, a public address of NIC "vm/nic"`},
		{"note", "refuse vm is empty; expected one of these as vm: vm-1, vm.a", "vm", "“VM” is empty; expected one of these as VM: vm-1, vm.a"},
		{"note", "refuse directions is both_directions with probe", "direction", "“Direction” is “Forward and reply” with probe"},
		{"note", "refuse wait_for_loss is set with probe", "wait_for_loss", "“Wait for loss” is set"},
	} {
		form := url.Values{"vm": {"denied"}, "flow": {exampleFlow}}
		form.Set(test.name, test.value)
		body := site.send(apitest.TracerToken, "/traces", form).Body.String()
		if marked := markedInput.FindAllStringSubmatch(body, -1); len(marked) != 1 || marked[0][1] != test.expectedInput || !strings.Contains(html.UnescapeString(body), test.expectedText) {
			t.Errorf("%s=%s marks %q, expected %s and %q in:\n%s", test.name, test.value, marked, test.expectedInput, test.expectedText, body)
		}
	}
}

func TestBrowserCorrectsTheFormAndOutlastsADeadController(t *testing.T) {
	t.Parallel()
	site, _ := newFormSite()
	var isDead atomic.Bool
	var submissionCount atomic.Int32
	server := apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDead.Load() {
			panic(http.ErrAbortHandler)
		}
		if request.Method == http.MethodPost && request.URL.Path == "/traces" {
			submissionCount.Add(1)
		}
		site.handler.ServeHTTP(writer, request)
	}))
	tab := startBrowser(t, server.URL)
	tab.signIn("/?vm=running&packet_cap=many&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
	tab.follow("#start")
	tab.waitUntil("document.activeElement.matches('[name=packet_cap][aria-invalid]')")
	tab.inspectPage("form-error")
	tab.evaluate("document.querySelector('[name=packet_cap]').value = '10'")

	isDead.Store(true)
	tab.do(chromedp.Click(chromedp.CSS("#start")), chromedp.Click(chromedp.CSS("#start")))
	tab.waitForText("#submission:not([hidden])", "does not answer")
	isDead.Store(false)
	tab.waitForCount("#progress .canvas", 1)
	if tab.waitForCount("#rerun", 1); submissionCount.Load() != 2 {
		t.Errorf("the form was sent %d times, expected once with its error and once for the double click", submissionCount.Load())
	}
	tab.evaluate("history.back(); ''")
	tab.waitUntil("document.querySelector('[name=vm]').value === 'running'")

	tab.open("/traces/trace-1")
	isDead.Store(true)
	server.CloseClientConnections()
	tab.do(chromedp.Click(chromedp.CSS("#cancel")))
	tab.waitForText("#submission:not([hidden])", "does not answer")
	tab.waitForText("#connection:not([hidden])", "Any other controller shows this trace")
	tab.inspectPage("dead-controller")
	isDead.Store(false)
	tab.waitForText("#verdict .badge", "inconclusive")
}

func TestBrowserKeepsThePeriodAndNamesTheIncidentOfAList(t *testing.T) {
	t.Parallel()
	site, service := newFormSite()
	tab := startBrowser(t, apitest.StartServer(t, site.handler).URL)
	tab.signIn("/traces?since=10s&until=1s", apitest.ViewerToken)
	first := service.lastFilter.Load()
	tab.follow("#older")
	if next := service.lastFilter.Load(); next.GetPageToken() == "" || !proto.Equal(next.GetSince(), first.GetSince()) || !proto.Equal(next.GetUntil(), first.GetUntil()) {
		t.Errorf("the next page has the filters {%v}, expected the period of {%v}", next, first)
	}
	tab.follow("#search")
	if since := service.lastFilter.Load().GetSince().AsTime(); !since.After(first.GetSince().AsTime()) || since.After(time.Now()) {
		t.Errorf("a new search begins at %s, expected a time after that of {%v}", since, first)
	}

	tab.open("/incidents")
	tab.follow("a[href^='/traces?incident=']")
	tab.waitForText("#incident", "412 traces of 37 tenants")
	tab.waitForText("#incident", "denied at host-2")
	tab.inspectPage("incident-traces")
	tab.follow("#search")
	if filter := service.lastFilter.Load(); filter.GetIncidentKey() != "" || filter.GetVerdictSince() != nil {
		t.Errorf("a further search has the filters {%v}, expected none that the form does not show", filter)
	}
}

// lowestContrast is the least WCAG contrast ratio of a badge's text.
const lowestContrast = `(() => {
	const canvas = document.createElement('canvas').getContext('2d');
	const getLuminance = (color) => {
		canvas.fillStyle = color;
		canvas.fillRect(0, 0, 1, 1);
		const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) => value <= 10 ? value / 3294 : ((value / 255 + 0.055) / 1.055) ** 2.4);
		return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
	};
	return Math.min(...[...document.querySelectorAll('.badge')].map(getComputedStyle)
		.map((style) => getLuminance(style.color) / getLuminance(style.backgroundColor)).map((ratio) => Math.max(ratio, 1 / ratio)));
})()`

func TestBrowserShowsLongNotesBadgesAndExportsLegibly(t *testing.T) {
	t.Parallel()
	site := newSite()
	var exportCount atomic.Int32
	tab := startBrowser(t, apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/export") && exportCount.Add(1) > 1 {
			writer.WriteHeader(http.StatusNoContent) // Like a download, it leaves the page in place, but it writes no file.
			return
		}
		site.handler.ServeHTTP(writer, request)
	})).URL)
	tab.open("/traces/no-traffic/export")
	tab.fill("token", apitest.ViewerToken)
	tab.do(chromedp.Click(chromedp.CSS(".sign-in button")))
	tab.waitForText("#markdown", "Send probes")
	for exportCount.Load() < 2 && tab.ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	tab.waitUntil("!document.querySelector('#markdown').textContent.includes('--probe')")

	site.send(apitest.TracerToken, "/traces", url.Values{"vm": {"denied"}, "flow": {exampleFlow}, "note": {"https://tickets.example/" + strings.Repeat("a", 300)}})
	tab.open("/traces?outcome=denied")
	tab.waitForText("td", "tickets.example")
	tab.waitUntil("[...document.querySelectorAll('.scroll')].every((element) => element.scrollWidth <= element.clientWidth)")
	for _, outcome := range []string{"no_loss", "inconclusive", "dropped"} {
		tab.open("/traces?outcome=" + outcome)
		tab.waitUntil("document.querySelector('.badge') !== null && " + lowestContrast + " >= 4.5")
	}
}
