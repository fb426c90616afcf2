package web_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"

	"github.com/curiocloud/hoptrace/internal/apitest"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestAnotherPortOfTheHostGetsNoAPIToken(t *testing.T) {
	response := newSite().send("", "/sign-in", url.Values{"token": {apitest.ViewerToken}})
	assertResponse(t, response, http.StatusSeeOther)
	jar, err := cookiejar.New(nil)
	testrequire.NoError(t, err)
	jar.SetCookies(&url.URL{Scheme: "https", Host: "controller.test:8443", Path: "/sign-in"}, response.Result().Cookies())
	expectedfailure.Run(t, "the session cookie is the API token, and browsers send it to every port of the host", func(t testing.TB) {
		for _, cookie := range jar.Cookies(&url.URL{Scheme: "https", Host: "controller.test:9443", Path: "/"}) {
			if cookie.Value == url.QueryEscape(apitest.ViewerToken) {
				t.Errorf("port 9443 gets the API token in the cookie %s", cookie.Name)
			}
		}
	})
}
