package web_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const exampleFlow = "tcp 10.0.1.5:51514 -> 10.0.2.9:443"

type site struct {
	service *apitest.Service
	handler http.Handler
}

func newSite() site {
	service := apitest.NewService()
	return site{service, web.NewHandler(service, apitest.Authenticator{}, &apitest.SignOutLog{}, slog.Default())}
}

// send posts form if it is not nil. token is an API token, or the value of a session's cookie. headers are pairs of a name and a value.
func (s site) send(token, path string, form url.Values, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, "https://controller.example"+path, nil)
	if form != nil {
		request = httptest.NewRequest(http.MethodPost, request.URL.String(), strings.NewReader(form.Encode()))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	if strings.HasPrefix(token, "1:") {
		request.AddCookie(&http.Cookie{Name: "__Host-hoptrace-token", Value: token})
	} else if token != "" {
		for _, cookie := range web.NewSessionCookies(token) {
			request.AddCookie(cookie)
		}
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response := httptest.NewRecorder()
	s.handler.ServeHTTP(response, request)
	return response
}

func assertResponse(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	if response.Code != expectedStatus {
		t.Errorf("status = %d, expected %d; body: %s", response.Code, expectedStatus, response.Body)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(response.Body.String(), text) {
			t.Errorf("the body lacks %q: %s", text, response.Body)
		}
	}
}

func TestEveryPageNeedsAToken(t *testing.T) {
	site := newSite()
	for _, token := range []string{"", "revoked", "%zz"} {
		for _, path := range []string{"/", "/traces", "/traces/denied", "/traces/denied/progress", "/traces/denied/export", "/incidents"} {
			response := site.send(token, path, nil)
			if assertResponse(t, response, http.StatusUnauthorized, `name="token"`); strings.Contains(response.Body.String(), "host-2") {
				t.Errorf("%s discloses a trace to token %q", path, token)
			}
		}
		for _, path := range []string{"/traces", "/flow", "/traces/denied/cancel"} {
			assertResponse(t, site.send(token, path, url.Values{"vm": {"denied"}, "flow": {exampleFlow}}), http.StatusUnauthorized)
		}
	}
}

func TestSignInSetsAProtectedCookieAndStaysOnTheSite(t *testing.T) {
	site := newSite()
	for next, expectedLocation := range map[string]string{
		"/traces?vm=a": "/traces?vm=a", "//other.example": "/", `/\other.example`: "/", "/\t/other.example": "/", "https://other.example": "/",
	} {
		response := site.send("", "/sign-in", url.Values{"token": {" " + apitest.ViewerToken + "\n"}, "next": {next}})
		if location := response.Header().Get("Location"); location != expectedLocation {
			t.Errorf("next %q: location = %q, expected %q", next, location, expectedLocation)
		}
		if cookie := response.Header().Get("Set-Cookie"); !strings.Contains(cookie, "HttpOnly; Secure; SameSite=Lax") {
			t.Errorf("cookie = %q", cookie)
		}
	}
	response := site.send("", "/sign-in", url.Values{"token": {"wrong"}})
	if assertResponse(t, response, http.StatusUnauthorized, "not valid"); response.Header().Get("Set-Cookie") != "" {
		t.Error("a wrong token was given a cookie")
	}
}

func TestRefusedSubmissionsCreateNothing(t *testing.T) {
	site, form := newSite(), url.Values{"vm": {"denied"}, "flow": {exampleFlow}}
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form, "Sec-Fetch-Site", "cross-site"), http.StatusForbidden)
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form, "Sec-Fetch-Site", "same-site"), http.StatusForbidden)
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form, "Origin", "https://other.example"), http.StatusForbidden)
	assertResponse(t, site.send(apitest.ViewerToken, "/traces", form), http.StatusForbidden, "expected at least tracer")
	form.Set("flow", "db:1 -> 10.0.2.9:2")
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form), http.StatusBadRequest, "address is missing", "10.0.2.9:2</textarea>")
	form.Set("flow", strings.Repeat("x", 64<<10))
	assertResponse(t, site.send(apitest.TracerToken, "/traces", form), http.StatusBadRequest, "at most 65536 bytes")
	if requests := site.service.ListRequests(); len(requests) != 0 {
		t.Errorf("created %v, expected nothing", requests)
	}
}

func TestSubmittingAFormTwiceCreatesOneTrace(t *testing.T) {
	site, form := newSite(), url.Values{"nonce": {"n"}, "vm": {"denied"}, "flow": {exampleFlow}}
	for _, step := range []struct{ packetCap, expectedID string }{{"10", "trace-1"}, {"10", "trace-1?repeated=true"}, {"20", "trace-2"}} {
		form.Set("packet_cap", step.packetCap)
		if location := site.send(apitest.TracerToken, "/traces", form).Header().Get("Location"); location != "/traces/"+step.expectedID {
			t.Errorf("packet_cap %s: location = %q, expected the trace %s", step.packetCap, location, step.expectedID)
		}
	}
}

func TestRerunFormKeepsTheNICThatWasFound(t *testing.T) {
	site := newSite()
	assertResponse(t, site.send(apitest.TracerToken, "/?rerun=mtu", nil), http.StatusOK, `name="rerun" value="mtu"`)
	site.send(apitest.TracerToken, "/traces", url.Values{"vm": {"denied"}, "nic": {"eth1"}, "flow": {exampleFlow}})
	site.service.ListRequests()[0].DefaultedFields = []string{"vm", "nic"} // A controller records its lookup there.
	site.send(apitest.TracerToken, "/traces", url.Values{"rerun": {"trace-1"}, "flow": {exampleFlow}})
	if requests := site.service.ListRequests(); len(requests) != 2 || requests[1].GetVm() != "denied" || requests[1].GetNic() != "eth1" {
		t.Errorf("requests = %v, expected two for denied/eth1", requests)
	}
}

func TestRerunFormKeepsItsTraceThroughASignIn(t *testing.T) {
	site, form := newSite(), url.Values{"rerun": {"mtu"}, "flow": {exampleFlow}, "token": {apitest.TracerToken}}
	for _, path := range []string{"/traces", "/sign-in"} {
		if body := site.send("", path, form).Body.String(); !strings.Contains(body, `name="rerun" value="mtu"`) {
			t.Errorf("%s gives %s, expected the field rerun", path, body)
		}
	}
}

func TestResubmittedFormStartsATraceOrSaysThatItDidNot(t *testing.T) {
	site, form := newSite(), url.Values{"nonce": {"posted-nonce"}, "vm": {"mistyped"}, "flow": {exampleFlow}}
	if body := site.send(apitest.TracerToken, "/traces", form).Body.String(); !strings.Contains(body, `name="nonce"`) || strings.Contains(body, "posted-nonce") {
		t.Errorf("the refused form is %s, expected it with a new nonce", body)
	}
	form.Set("vm", "denied")
	for _, isRepeated := range []bool{false, true} {
		location := site.send(apitest.TracerToken, "/traces", form).Header().Get("Location")
		if body := site.send(apitest.TracerToken, location, nil).Body.String(); strings.Contains(body, "No new trace was started") != isRepeated {
			t.Errorf("%s is %s, expected isRepeated = %t", location, body, isRepeated)
		}
	}
}

func TestPages(t *testing.T) {
	site := newSite()
	for path, expectedTexts := range map[string][]string{
		"/?rerun=mtu":             {`value="mtu"`, `value="300"`, `value="5m0s"`},
		"/traces":                 {"/traces/hostile", "page=14"},
		"/traces?page=9":          {"/traces/no-loss"},
		"/traces?outcome=dropped": {"88/300 between router-5 and host-2", "<option selected>dropped"},
		"/traces?vm=absent":       {"No traces."},
		"/incidents":              {"412 traces of 37 tenants", "1 trace of 1 tenant", "rule 120 of group sg-web"},
		"/traces/denied/progress": {"event: verdict\n"},
		"/traces/hostile":         {"Late records", "3-4", `\x1b[2J`},
	} {
		assertResponse(t, site.send(apitest.ViewerToken, path, nil), http.StatusOK, expectedTexts...)
	}
	for path, expectedStatus := range map[string]int{
		"/traces/absent": http.StatusNotFound, "/absent": http.StatusNotFound, "/static/absent": http.StatusNotFound,
		"/traces?since=soon": http.StatusBadRequest, "/traces?outcome=x": http.StatusBadRequest, "/incidents?period=x": http.StatusBadRequest,
		"/traces?vm=denied": http.StatusSeeOther, "/traces/absent/progress": http.StatusNotFound,
	} {
		assertResponse(t, site.send(apitest.ViewerToken, path, nil), expectedStatus)
	}
}

func TestExportIsTheTrace(t *testing.T) {
	trace := &pb.Trace{}
	body := newSite().send(apitest.ViewerToken, "/traces/hostile/export", nil).Body.Bytes()
	if err := protojson.Unmarshal(body, trace); err != nil || trace.GetTenant() != apitest.HostileText || len(trace.GetLateRecords()) != 1 {
		t.Errorf("export: error %v, body %s", err, body)
	}
}

func BenchmarkTracePage(b *testing.B) {
	site := newSite()
	for _, id := range []string{"denied", "loop"} {
		b.Run(id, func(b *testing.B) {
			for b.Loop() {
				site.send(apitest.ViewerToken, "/traces/"+id, nil)
			}
		})
	}
}
