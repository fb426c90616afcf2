package web_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestAnotherPortOfTheHostCannotUseTheSession(t *testing.T) {
	controller := newSite()
	jar, err := cookiejar.New(nil)
	testrequire.NoError(t, err)
	jar.SetCookies(&url.URL{Scheme: "https", Host: "controller.test:8443"}, controller.send("", "/sign-in", url.Values{"token": {apitest.ViewerToken}}).Result().Cookies())
	expectedfailure.Run(t, "browsers send the session cookie to every port of the host", func(t testing.TB) {
		for _, cookie := range jar.Cookies(&url.URL{Scheme: "https", Host: "controller.test:9443"}) {
			if controller.send(cookie.Value, "/traces", nil).Code == http.StatusOK {
				t.Errorf("the cookie %s, which port 9443 gets, opens the page", cookie.Name)
			}
		}
	})
}
