package auth

import (
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	testIssuer    = "https://provider.test"
	verifiedEmail = `"email":"user@example.net","email_verified":true,`
	validClaims   = verifiedEmail + `"access":{"groups":["sre","staff","support"]}`
	errorPage     = "<html>internal details</html>"
)

var getTestKeys = sync.OnceValue(func() map[string]*rsa.PrivateKey {
	keys := map[string]*rsa.PrivateKey{}
	for _, keyID := range []string{"first", "second"} {
		keys[keyID], _ = rsa.GenerateKey(rand.Reader, 2048) // It fails only for a size below 1024.
	}
	return keys
})

// testProvider is the transport to an in-memory provider, so that tests can use virtual time.
type testProvider struct {
	mutex          sync.Mutex // Guards the fields below.
	keyID          string
	failingPath    string
	keysFetchCount int
}

func (p *testProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response := httptest.NewRecorder()
	if request.URL.Path == "/keys" {
		p.keysFetchCount++
	}
	if request.URL.Path == p.failingPath {
		http.Error(response, errorPage, http.StatusBadGateway)
		return response.Result(), nil
	}
	server := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: getTestKeys()[p.keyID].Public(), KeyID: p.keyID, Algorithm: oidc.RS256}}}
	server.SetIssuer(testIssuer)
	server.ServeHTTP(response, request)
	return response.Result(), nil
}

func (p *testProvider) setState(keyID, failingPath string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keyID, p.failingPath = keyID, failingPath
}

func newTestOIDC(t *testing.T, tenantClaim string) (*OIDC, *testProvider) {
	provider := &testProvider{keyID: "first"}
	authenticator, err := NewOIDC(OIDCConfig{
		IssuerURL: testIssuer, ClientID: "hoptrace", NameClaim: "email", RoleClaim: "access.groups", TenantClaim: tenantClaim,
		TrustedAudiences: []string{"account"}, TrustedParties: []string{"hoptrace-cli"},
		RolesByValue: map[string]Role{"support": RoleTracer, "sre": RoleAdmin},
		HTTPClient:   &http.Client{Transport: provider}, Logger: slog.New(slog.DiscardHandler),
	})
	testrequire.NoError(t, err)
	return authenticator, provider
}

// signToken lets claims replace the standard ones.
func signToken(keyID, headerKeyID, claims string) string {
	var standard []string
	for name, value := range map[string]string{
		"iss": `"` + testIssuer + `"`, "aud": `"hoptrace"`, "iat": fmt.Sprint(time.Now().Unix()), "exp": fmt.Sprint(time.Now().Add(time.Hour).Unix()),
	} {
		if !strings.Contains(claims, `"`+name+`"`) {
			standard = append(standard, fmt.Sprintf("%q:%s", name, value))
		}
	}
	return oidctest.SignIDToken(getTestKeys()[keyID], headerKeyID, oidc.RS256, "{"+strings.Join(append(standard, claims), ",")+"}")
}

func expectResult(t *testing.T, authenticator Authenticator, token, expected string) {
	t.Helper()
	identity, err := authenticator.Authenticate(t.Context(), token)
	if actual := fmt.Sprint(identity, err); !strings.Contains(actual, expected) || strings.Contains(actual, errorPage) || err != nil && identity.Role != 0 {
		t.Errorf("result is %s, expected %s", actual, expected)
	}
}

func TestOIDCChecksClaims(t *testing.T) {
	authenticator, _ := newTestOIDC(t, "")
	for claims, expected := range map[string]string{
		validClaims: "{oidc:user@example.net admin interactive []} <nil>",
		verifiedEmail + `"access.groups":"support"`:                    "{oidc:user@example.net tracer interactive []} <nil>",
		verifiedEmail + `"access":{"groups":["admin"]}`:                "{oidc:user@example.net none interactive []} <nil>",
		`"email_verified":true,"access":{"groups":["sre"]}`:            `claim "email" of the token`,
		validClaims + `,"email_verified":false`:                        "has not verified",
		validClaims + `,"iss":"https://provider.test/other"`:           "different provider",
		validClaims + `,"email_verified":"False"`:                      "has not verified",
		validClaims + `,"email_verified":0`:                            "has not verified",
		validClaims + `,"email_verified":"true"`:                       "admin interactive []} <nil>",
		validClaims + `,"exp":1000`:                                    "token is expired",
		validClaims + `,"aud":"other"`:                                 "expected audience",
		validClaims + `,"aud":"account"`:                               "expected audience",
		validClaims + `,"aud":["hoptrace","other"],"azp":"hoptrace"`:   `audience "other"`,
		validClaims + `,"aud":["hoptrace","account"],"azp":"hoptrace"`: "admin interactive []} <nil>",
		validClaims + `,"azp":"hoptrace-cli"`:                          "admin interactive []} <nil>",
		validClaims + `,"azp":"account"`:                               `azp is "account"`,
		validClaims + `,"azp":["hoptrace"]`:                            `azp is ["hoptrace"]`,
	} {
		expectResult(t, authenticator, signToken("first", "first", claims), expected)
	}
	expectResult(t, authenticator, signToken("first", "", validClaims), "admin interactive []} <nil>")
	expectResult(t, authenticator, signToken("second", "first", validClaims), "failed to verify signature")
	expectResult(t, authenticator, "eyJhbGciOiJub25lIn0.e30.", "malformed")
	expectResult(t, authenticator, "hoptrace_TOKEN", ErrUnknownToken.Error())
}

func TestOIDCLimitsCallersToTenants(t *testing.T) {
	authenticator, _ := newTestOIDC(t, "tenants")
	for claims, expected := range map[string]string{
		`"access.groups":"support","tenants":["b","a"]`: "tracer interactive [a b]} <nil>",
		`"access.groups":"support","tenants":"*"`:       "tracer interactive []} <nil>",
		`"access.groups":"support","tenants":[]`:        `claim "tenants"`,
		`"access.groups":"support","tenants":""`:        `claim "tenants"`,
		`"access.groups":"support"`:                     `claim "tenants"`,
		`"access.groups":"sre","tenants":["a"]`:         "admin interactive []} <nil>",
	} {
		expectResult(t, authenticator, signToken("first", "first", verifiedEmail+claims), expected)
	}
}

func TestOIDCReportsAFailingProviderAsUnavailable(t *testing.T) {
	for _, failingPath := range []string{"/.well-known/openid-configuration", "/keys"} {
		synctest.Test(t, func(t *testing.T) {
			authenticator, provider := newTestOIDC(t, "")
			token := signToken("first", "first", validClaims)
			provider.setState("first", failingPath)
			for range 2 * fetchBurstCount {
				expectResult(t, authenticator, token, ErrProviderUnavailable.Error())
			}
			provider.setState("first", "")
			time.Sleep(minFetchInterval)
			expectResult(t, authenticator, token, "<nil>")

			provider.setState("first", failingPath)
			time.Sleep(keyRefreshAge)
			expectResult(t, authenticator, token, "<nil>")
			expectResult(t, authenticator, signToken("second", "second", validClaims), ErrProviderUnavailable.Error())
			time.Sleep(DefaultMaxKeyAge)
			expectResult(t, authenticator, token, ErrProviderUnavailable.Error())
		})
	}
}

func TestOIDCFollowsKeyRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, provider := newTestOIDC(t, "")
		expectResult(t, authenticator, signToken("first", "first", validClaims), "<nil>")
		provider.setState("second", "")
		expectResult(t, authenticator, signToken("second", "second", validClaims), "<nil>")

		// No token of the new key arrives, so only the age of the keys can reveal the withdrawal.
		provider.setState("first", "")
		time.Sleep(keyRefreshAge)
		expectResult(t, authenticator, signToken("second", "second", validClaims), "failed to verify signature")
	})
}

func TestUnknownKeyIDsCauseFewFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, provider := newTestOIDC(t, "")
		for index := range 50 {
			expectResult(t, authenticator, signToken("second", fmt.Sprint(index), validClaims+`,"iat":1000`), "failed to verify signature")
		}
		if provider.keysFetchCount > fetchBurstCount {
			t.Errorf("the keys were fetched %d times, expected at most %d", provider.keysFetchCount, fetchBurstCount)
		}
		// A rotation during the flood delays a valid token, and does not refuse it.
		time.Sleep(time.Second)
		provider.setState("second", "")
		token := signToken("second", "second", validClaims)
		if _, err := authenticator.Authenticate(t.Context(), token); !errors.Is(err, ErrProviderUnavailable) {
			t.Errorf("error is %v, expected ErrProviderUnavailable", err)
		}
		time.Sleep(minFetchInterval)
		expectResult(t, authenticator, token, "<nil>")
	})
}

// redirectingProvider sends each HTTPS request for path to the same URL with scheme and a query.
type redirectingProvider struct {
	*testProvider
	path, scheme string
}

func (p redirectingProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != p.path || request.URL.RawQuery != "" {
		return p.testProvider.RoundTrip(request)
	}
	response := httptest.NewRecorder()
	http.Redirect(response, request, p.scheme+"://provider.test"+p.path+"?moved", http.StatusFound)
	return response.Result(), nil
}

func TestOIDCFollowsOnlyRedirectsToHTTPS(t *testing.T) {
	for _, path := range []string{"/keys", "/.well-known/openid-configuration"} {
		for scheme, expected := range map[string]string{"https": "admin interactive []} <nil>", "http": ErrProviderUnavailable.Error()} {
			authenticator, provider := newTestOIDC(t, "")
			authenticator.config.HTTPClient.Transport = redirectingProvider{provider, path, scheme}
			expectResult(t, authenticator, signToken("first", "first", validClaims), expected)
		}
	}
}

func TestOIDCNamesACallerByAnEmailAddressOnlyIfItIsVerifiedOrTrusted(t *testing.T) {
	authenticator, _ := newTestOIDC(t, "")
	const claims = `"email":"user@example.net","access.groups":"support"`
	expectResult(t, authenticator, signToken("first", "first", claims+`,"sub":"7"`), "{oidc:sub:7 tracer interactive []} <nil>")
	expectResult(t, authenticator, signToken("first", "first", claims), `claim "sub" of the token`)
	authenticator.config.TrustsEmail = true
	expectResult(t, authenticator, signToken("first", "first", claims), "{oidc:user@example.net tracer interactive []} <nil>")
	expectResult(t, authenticator, signToken("first", "first", claims+`,"email_verified":false`), "has not verified")
}

func TestOIDCReportsAGroupsOverage(t *testing.T) {
	authenticator, _ := newTestOIDC(t, "")
	authenticator.config.RoleClaim = "groups"
	const groupsSource = `"_claim_names":{"groups":"src1"},"_claim_sources":{"src1":{"endpoint":"https://provider.test/groups"}}`
	for _, overage := range []string{groupsSource, `"hasgroups":true`} {
		expectResult(t, authenticator, signToken("first", "first", `"sub":"7",`+overage), "too many groups")
	}
	authenticator.config.RoleClaim = "roles"
	expectResult(t, authenticator, signToken("first", "first", `"sub":"7","roles":["sre"],`+groupsSource), "admin interactive []} <nil>")
}

func TestWithdrawnOIDCKeyIsRefusedAfterMaxKeyAgeWhileTheProviderFails(t *testing.T) {
	for _, maxKeyAge := range []time.Duration{keyRefreshAge, DefaultMaxKeyAge} {
		synctest.Test(t, func(t *testing.T) {
			authenticator, provider := newTestOIDC(t, "")
			authenticator.keys.config.MaxKeyAge = maxKeyAge
			token := signToken("first", "first", validClaims)
			expectResult(t, authenticator, token, "<nil>")
			provider.setState("second", "/keys")
			time.Sleep(maxKeyAge - time.Second)
			expectResult(t, authenticator, token, "<nil>")
			time.Sleep(time.Second)
			expectResult(t, authenticator, token, ErrProviderUnavailable.Error())
		})
	}
}
