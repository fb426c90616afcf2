package web_test

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// startProvider returns the authenticator of a new OIDC provider, and a function that signs a token for a member of group
// and of 199 others, the most that Entra ID lists.
func startProvider(t *testing.T) (_ auth.Authenticator, signToken func(group string, lifetime time.Duration) string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testrequire.NoError(t, err)
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "first", Algorithm: oidc.RS256}}}
	server := httptest.NewTLSServer(provider)
	t.Cleanup(server.Close)
	provider.SetIssuer(server.URL)
	authenticator, err := auth.NewOIDC(auth.OIDCConfig{
		IssuerURL: server.URL, ClientID: "hoptrace", NameClaim: "email", RoleClaim: "groups",
		RolesByValue: map[string]auth.Role{"support": auth.RoleTracer}, HTTPClient: server.Client(),
	})
	testrequire.NoError(t, err)
	return authenticator, func(group string, lifetime time.Duration) string {
		return oidctest.SignIDToken(key, "first", oidc.RS256, fmt.Sprintf(`{"iss":%q,"aud":"hoptrace","exp":%d,"email":"user@example.net","email_verified":true,"groups":[%s%q]}`,
			server.URL, time.Now().Add(lifetime).Unix(), strings.Repeat(`"0760b6cf-170e-4a14-91b3-4b78e0739963",`, 199), group))
	}
}

// startBalancer returns the URL of a reverse proxy that alternates between two controllers of one cluster.
func startBalancer(t *testing.T, service web.Service, authenticator auth.Authenticator) string {
	var proxies [2]*httputil.ReverseProxy
	signOuts := &apitest.SignOutLog{}
	for index := range proxies {
		key := &web.SessionKey{}
		key.SetSecret([]byte("secret of the cluster"))
		controller := apitest.StartServer(t, key.WrapHandler(web.NewHandler(service, authenticator, signOuts, slog.Default())))
		target, err := url.Parse(controller.URL)
		testrequire.NoError(t, err)
		proxies[index] = httputil.NewSingleHostReverseProxy(target)
		proxies[index].Transport = controller.Client().Transport
	}
	var requestCount atomic.Uint32
	return apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxies[requestCount.Add(1)%2].ServeHTTP(writer, request)
	})).URL
}

func TestBrowserSignsInThroughOIDCBehindALoadBalancer(t *testing.T) {
	authenticator, signToken := startProvider(t)
	service := &faultyService{Service: apitest.NewService()}
	tab, formPath := startBrowser(t, startBalancer(t, service, authenticator)), "/?vm=running&flow="+url.QueryEscape(exampleFlow)

	tab.signIn(formPath, signToken("support", -time.Hour))
	tab.waitForCount(".sign-in", 1)
	tab.waitForText("main", "expired")

	tab.signIn("/traces", signToken("unmapped", time.Hour))
	tab.waitForText("main", "expected at least viewer")
	tab.follow(".caller button")

	tab.signIn(formPath, signToken("support", time.Hour))
	tab.waitForText(".caller", "oidc:user@example.net")
	tab.follow("#start")
	tab.waitForCount("#progress", 1)
	service.SetVerdict("trace-1", "denied")
	tab.waitForText("#verdict", "rule 120")
	if requests := service.ListRequests(); len(requests) != 1 {
		t.Errorf("%d traces were requested, expected 1", len(requests))
	}
}
