package web_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestAnotherPortOfTheHostGetsNoAPIToken(t *testing.T) {
	response := newSite().send("", "/sign-in", url.Values{"token": {apitest.ViewerToken}})
	assertResponse(t, response, http.StatusSeeOther)
	jar, err := cookiejar.New(nil)
	testrequire.NoError(t, err)
	jar.SetCookies(&url.URL{Scheme: "https", Host: "controller.test:8443", Path: "/sign-in"}, response.Result().Cookies())
	for _, cookie := range jar.Cookies(&url.URL{Scheme: "https", Host: "controller.test:9443", Path: "/"}) {
		if cookie.Value == url.QueryEscape(apitest.ViewerToken) {
			t.Errorf("port 9443 gets the API token in the cookie %s", cookie.Name)
		}
	}
}

func TestCookieWithAnUnencryptedTokenIsRefused(t *testing.T) {
	assertResponse(t, newSite().send("", "/", nil, "Cookie", "__Host-hoptrace-token="+apitest.ViewerToken), http.StatusUnauthorized)
}

func newSiteWithSecret(secret string) site {
	var key web.SessionKey
	key.SetSecret([]byte(secret))
	result := newSite()
	result.handler = key.WrapHandler(result.handler)
	return result
}

// startSession returns the value of a viewer's cookie.
func (s site) startSession() string {
	return s.send("", "/sign-in", url.Values{"token": {apitest.ViewerToken}}).Result().Cookies()[0].Value
}

func TestSessionIsValidOnlyInItsClusterAndFor12Hours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, peer := newSiteWithSecret("first").startSession(), newSiteWithSecret("first")
		assertResponse(t, peer.send(session, "/", nil), http.StatusOK)
		assertResponse(t, peer.send(session[:len(session)-4], "/", nil), http.StatusUnauthorized)
		assertResponse(t, newSiteWithSecret("second").send(session, "/", nil), http.StatusUnauthorized)
		assertResponse(t, newSite().send(session, "/", nil), http.StatusServiceUnavailable)
		time.Sleep(12 * time.Hour)
		assertResponse(t, peer.send(session, "/", nil), http.StatusUnauthorized)
	})
}

func TestSessionOfAStartingControllerGetsTheClusterKey(t *testing.T) {
	session := site{handler: web.NewStartingHandler()}.startSession()
	response := newSiteWithSecret("first").send(session, "/", nil)
	assertResponse(t, response, http.StatusOK)
	replacement := response.Result().Cookies()[0].Value
	assertResponse(t, newSiteWithSecret("first").send(replacement, "/", nil), http.StatusOK)
	assertResponse(t, newSiteWithSecret("second").send(replacement, "/", nil), http.StatusUnauthorized)
}

// recordingAuthenticator accepts every token, and keeps the last.
type recordingAuthenticator struct{ token string }

func (a *recordingAuthenticator) Authenticate(_ context.Context, token string) (auth.Identity, error) {
	a.token = token
	return auth.Identity{Name: "support", Role: auth.RoleViewer}, nil
}

func TestLongestTokenFitsTheCookiesAndALongerOneIsRefused(t *testing.T) {
	authenticator, token := &recordingAuthenticator{}, strings.Repeat("a", auth.MaxTokenLength)
	controller := site{handler: web.NewHandler(apitest.NewService(), authenticator, &apitest.SignOutLog{}, slog.Default())}
	var pairs []string
	for _, cookie := range controller.send("", "/sign-in", url.Values{"token": {token}}).Result().Cookies() {
		if pair := cookie.Name + "=" + cookie.Value; len(pair) <= 4096 { // Browsers discard a larger one.
			pairs = append(pairs, pair)
		}
	}
	assertResponse(t, controller.send("", "/", nil, "Cookie", strings.Join(pairs, "; ")), http.StatusOK)
	assertResponse(t, controller.send("", "/sign-in", url.Values{"token": {token + "a"}}), http.StatusUnauthorized)
	if size := len(authenticator.token); size != len(token)+1 {
		t.Errorf("the authenticator, which audits failures, last got %d bytes, expected %d", size, len(token)+1)
	}
}
