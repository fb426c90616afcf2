package auth

import (
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestOIDC(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testrequire.NoError(t, err)
	otherKey, err := rsa.GenerateKey(rand.Reader, 2048)
	testrequire.NoError(t, err)
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	var isAvailable atomic.Bool
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAvailable.Load() {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		provider.ServeHTTP(writer, request)
	}))
	defer server.Close()
	provider.SetIssuer(server.URL)
	authenticator, err := NewOIDC(OIDCConfig{
		IssuerURL: server.URL, ClientID: "hoptrace", NameClaim: "email", RoleClaim: "access.groups",
		RolesByValue: map[string]Role{"support": RoleTracer, "sre": RoleAdmin}, HTTPClient: server.Client(),
	})
	testrequire.NoError(t, err)
	signToken := func(key *rsa.PrivateKey, issuer, audience string, lifetime time.Duration, claims string) string {
		return oidctest.SignIDToken(key, "key", oidc.RS256, fmt.Sprintf(`{"iss":%q,"aud":%q,"exp":%d,%s}`, issuer, audience, time.Now().Add(lifetime).Unix(), claims))
	}
	signClaims := func(claims string) string { return signToken(key, server.URL, "hoptrace", time.Hour, claims) }
	const validClaims = `"email":"user@example.net","access":{"groups":["sre","staff","support"]}`

	if _, err := authenticator.Authenticate(t.Context(), signClaims(validClaims)); !errors.Is(err, ErrProviderUnavailable) {
		t.Fatalf("error is %v while the provider is down, expected ErrProviderUnavailable", err)
	}
	isAvailable.Store(true)
	for expected, token := range map[string]string{
		"{oidc:user@example.net admin} <nil>":  signClaims(validClaims),
		"{oidc:user@example.net tracer} <nil>": signClaims(`"email":"user@example.net","access.groups":"support"`),
		"{oidc:user@example.net none} <nil>":   signClaims(`"email":"user@example.net","access":{"groups":["admin"]}`),
		`claim "email" of the token`:           signClaims(`"access":{"groups":["sre"]}`),
		"has not verified":                     signClaims(validClaims + `,"email_verified":false`),
		"failed to verify signature":           signToken(otherKey, server.URL, "hoptrace", time.Hour, validClaims),
		"different provider":                   signToken(key, server.URL+"/other", "hoptrace", time.Hour, validClaims),
		"expected audience":                    signToken(key, server.URL, "other", time.Hour, validClaims),
		"token is expired":                     signToken(key, server.URL, "hoptrace", -time.Hour, validClaims),
		ErrUnknownToken.Error():                "hoptrace_TOKEN",
	} {
		identity, err := authenticator.Authenticate(t.Context(), token)
		if actual := fmt.Sprint(identity, err); !strings.Contains(actual, expected) || err != nil && identity != (Identity{}) {
			t.Errorf("result is %s, expected %s", actual, expected)
		}
	}
}
