package web_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestSignOutEndsEveryCopyOfOnlyItsSession(t *testing.T) {
	controller := newSiteWithSecret("first")
	session, otherSession := controller.startSession(), controller.startSession()
	assertResponse(t, controller.send(session, "/sign-out", url.Values{}), http.StatusSeeOther)
	assertResponse(t, controller.send(session, "/traces", nil), http.StatusUnauthorized, "was signed out")
	assertResponse(t, controller.send(otherSession, "/traces", nil), http.StatusOK)
}

func TestSignOutEndsTheSessionUnderBothKeys(t *testing.T) {
	controller, session := newSiteWithSecret("first"), site{handler: web.NewStartingHandler()}.startSession()
	replacement := controller.send(session, "/", nil).Result().Cookies()[0].Value
	assertResponse(t, controller.send(replacement, "/sign-out", url.Values{}), http.StatusSeeOther)
	assertResponse(t, controller.send(session, "/traces", nil), http.StatusUnauthorized)
}

func TestSignInFormIsRefusedAfterASignOut(t *testing.T) {
	for _, controller := range []site{newSite(), {handler: web.NewStartingHandler()}} {
		form := url.Values{"token": {apitest.TracerToken}, "last_sign_out": {"first"}}
		if cookies := controller.send("", "/sign-in", form, "Cookie", "__Host-hoptrace-sign-out=first").Result().Cookies(); len(cookies) != 1 {
			t.Errorf("a current form got the cookies %v, expected a session", cookies)
		}
		if cookies := controller.send("", "/sign-in", form, "Cookie", "__Host-hoptrace-sign-out=second").Result().Cookies(); len(cookies) != 0 {
			t.Errorf("a form from before the sign-out got the cookies %v, expected none", cookies)
		}
	}
}

func TestBrowserHistoryDoesNotUndoASignOut(t *testing.T) {
	for name, blockedPath := range map[string]string{"with the script": "", "without the script": "/static/page.js"} {
		t.Run(name, func(t *testing.T) {
			controller := newSite()
			tab := startBrowser(t, apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == blockedPath {
					writer.Header().Set("Content-Type", "text/javascript")
					return
				}
				controller.handler.ServeHTTP(writer, request)
			})).URL)
			tab.signIn("/?vm=denied&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
			tab.evaluate("fetch('/sign-out', {method: 'POST'}).then(() => '')")
			tab.follow("#start")
			tab.fill("token", apitest.TracerToken)
			tab.follow(".sign-in button")
			tab.follow("#start")
			tab.follow(".caller button")
			tab.evaluate("window.isLastEntry = true; history.go(-2); ''")
			tab.waitUntil("!window.isLastEntry && document.readyState === 'complete'")
			tab.do(chromedp.Reload())
			if text := tab.evaluate("document.querySelector('h1').textContent"); text != "Sign in" {
				t.Errorf("the reloaded entry shows %q, expected the sign-in page", text)
			}
			if status := tab.evaluate("fetch('/traces').then((response) => `${response.status}`)"); status != "401" {
				t.Errorf("the history has status %s after the reload, expected 401", status)
			}
		})
	}
}

func TestBrowserRepeatsASignOutAtAStartingController(t *testing.T) {
	controller := &restartableSite{site: newSiteWithSecret("first"), startingHandler: web.NewStartingHandler()}
	tab := startBrowser(t, apitest.StartServer(t, controller).URL)
	tab.signIn("/traces", apitest.ViewerToken)
	controller.isStarting.Store(true)
	tab.follow(".caller button")
	tab.waitForText("h1", "Sign-out not confirmed")
	session := tab.evaluate("document.querySelector('[name=session]').value")
	assertResponse(t, controller.send(session, "/traces", nil), http.StatusOK)
	controller.isStarting.Store(false)
	tab.waitForText("h1", "Sign in")
	assertResponse(t, controller.send(session, "/traces", nil), http.StatusUnauthorized)
}

func TestSessionStartsOnlyUnderTheHostNameOfThePage(t *testing.T) {
	controller, form := newSite(), url.Values{"token": {apitest.ViewerToken}}
	for pageHost, expectedCookieCount := range map[string]int{"controller.example": 1, "page.example:8443": 0} {
		restricted := site{handler: web.RequireHost(controller.handler, &url.URL{Host: pageHost})}
		jar, err := cookiejar.New(nil)
		testrequire.NoError(t, err)
		jar.SetCookies(&url.URL{Scheme: "https", Host: "controller.example"}, restricted.send("", "/sign-in", form).Result().Cookies())
		if cookies := jar.Cookies(&url.URL{Scheme: "https", Host: "controller.example:9443"}); len(cookies) != expectedCookieCount {
			t.Errorf("with the page at %s, another port of controller.example gets %v, expected %d cookies", pageHost, cookies, expectedCookieCount)
		}
	}
	restricted := site{handler: web.RequireHost(controller.handler, &url.URL{Host: "page.example:8443"})}
	if location := restricted.send(controller.startSession(), "/traces?vm=a", nil).Header().Get("Location"); location != "https://page.example:8443/traces?vm=a" {
		t.Errorf("location = %q, expected the same page under page.example", location)
	}
}
