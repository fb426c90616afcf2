package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func createTestToken(t *testing.T, path, name string, role Role) string {
	token, err := CreateToken(path, Identity{Name: name, Role: role})
	testrequire.NoError(t, err)
	return token
}

func openTestFile(t *testing.T, path string) *TokenFile {
	file, err := OpenTokenFile(path, slog.New(slog.DiscardHandler))
	testrequire.NoError(t, err)
	return file
}

func TestRequireOrdersRoles(t *testing.T) {
	if code := connect.CodeOf(Require(context.Background(), RoleViewer)); code != connect.CodeUnauthenticated {
		t.Errorf("code without an identity is %s, expected unauthenticated", code)
	}
	for role, allowedCount := range map[Role]int{0: 0, RoleViewer: 1, RoleTracer: 2, RoleAdmin: 3} {
		for index, required := range []Role{RoleViewer, RoleTracer, RoleAdmin} {
			err := Require(NewContext(context.Background(), Identity{Name: "caller", Role: role}), required)
			if (err == nil) != (index < allowedCount) || err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("role %s, required %s: error is %v", role, required, err)
			}
		}
	}
}

func TestMiddlewareAdmitsOnlyKnownTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	token := createTestToken(t, path, "support", RoleTracer)
	content, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	if strings.Contains(string(content), token) {
		t.Fatal("the file contains the token, expected only its hash")
	}
	handler := NewMiddleware(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := FromContext(request.Context())
		fmt.Fprint(writer, identity)
	}), Chain{openTestFile(t, path)})
	for header, expectedBody := range map[string]string{
		"Bearer " + token:       "{support tracer interactive []}",
		"bearer  " + token:      "{support tracer interactive []}",
		"":                      "no bearer token",
		"Bearer":                "no bearer token",
		"Basic " + token:        "no bearer token",
		"Bearer " + token + "x": "not valid",
		"Bearer " + strings.Fields(string(content))[2]:    "not valid",
		"Bearer " + strings.Repeat("x", MaxTokenLength+1): "expected at most",
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", header)
		request.Header.Set("Content-Type", "application/json")
		handler.ServeHTTP(response, request)
		isRefused := !strings.HasPrefix(expectedBody, "{")
		if !strings.Contains(response.Body.String(), expectedBody) || (response.Code == http.StatusUnauthorized) != isRefused {
			t.Errorf("header %.40q: response is %d %q, expected %q", header, response.Code, response.Body, expectedBody)
		}
	}
}

func TestTokenFileFollowsChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens")
		firstToken := createTestToken(t, path, "first", RoleViewer)
		file := openTestFile(t, path)
		expectAcceptance := func(token string, isAccepted bool) {
			t.Helper()
			time.Sleep(tokenReloadInterval)
			if _, err := file.Authenticate(t.Context(), token); errors.Is(err, ErrUnknownToken) == isAccepted {
				t.Fatalf("error is %v, expected acceptance = %t", err, isAccepted)
			}
		}
		secondToken := createTestToken(t, path, "second", RoleAdmin)
		expectAcceptance(secondToken, true)

		// An invalid line neither cancels a revocation nor locks out the other callers.
		testrequire.NoError(t, RevokeTokens(path, "first"))
		lines, err := readLines(path)
		testrequire.NoError(t, err)
		testrequire.NoError(t, writeLines(path, append([]string{"invalid"}, lines...)))
		expectAcceptance(firstToken, false)
		expectAcceptance(secondToken, true)

		testrequire.NoError(t, os.Remove(path))
		expectAcceptance(secondToken, false)
	})
}

func TestTokenKeepsItsTenantsUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens")
		token, err := GrantToken(path, Grant{Identity{Name: "partner", Role: RoleTracer, Tenants: []string{"Café #7", "50%"}}, time.Now().Add(time.Hour)})
		testrequire.NoError(t, err)
		file := openTestFile(t, path)
		time.Sleep(time.Hour - time.Second)
		expectResult(t, file, token, "{partner tracer interactive [50% Café #7]} <nil>")
		time.Sleep(time.Second)
		expectResult(t, Chain{file}, token, `the token of "partner" expired at 2000-01-01T01:00:00Z`)
	})
}

func TestAuditLogBoundsRepeatedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		audit := NewAuditLog(slog.New(slog.NewTextHandler(&output, nil)))
		failureCount := 0
		authenticator := AuditedAuthenticator{Chain{}, audit, func() { failureCount++ }}
		ctx := NewContext(t.Context(), Identity{Name: "support"})
		for range 2 {
			for range failureBurstCount + 7 {
				expectResult(t, authenticator, "secret", "not valid")
				audit.RecordTrace(ctx, EventTraceRead, "trace-1", "tenant-1")
			}
			time.Sleep(repeatedReadInterval)
		}
		for text, expectedCount := range map[string]int{
			"event=sign_in_failed": 2 * failureBurstCount, "suppressed_count=7": 1, "event=trace_read caller=support trace=trace-1": 2, "secret": 0,
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("the log has %q %d times, expected %d", text, count, expectedCount)
			}
		}
		if failureCount != 2*(failureBurstCount+7) {
			t.Errorf("failureCount is %d, expected every failure", failureCount)
		}
	})
}

func TestConcurrentEditsKeepEveryToken(t *testing.T) {
	const tokenCount = 16
	path := filepath.Join(t.TempDir(), "tokens")
	var group errgroup.Group
	for index := range tokenCount {
		group.Go(func() error {
			_, err := CreateToken(path, Identity{Name: fmt.Sprint("caller-", index), Role: RoleViewer})
			return err
		})
	}
	testrequire.NoError(t, group.Wait())
	if identities, err := ListTokens(path); err != nil || len(identities) != tokenCount {
		t.Fatalf("the file has %d tokens with error %v, expected %d", len(identities), err, tokenCount)
	}
}

func TestTokenFileFormats(t *testing.T) {
	hash := hashPrefix + strings.Repeat("ab", 32)
	for content, expected := range map[string]string{
		"\ufeff# tokens\r\n\r\nops\tADMIN  " + strings.ToUpper(hash) + " # note\r\n": "[{{ops admin interactive []} 0001-",
		"ops viewer " + hash + " Tenant=b%20c tenant=a expires=2030-01-31T00:00:00Z": "[{{ops viewer interactive [a b c]} 2030-01-31",
		"ops viewer " + hash + " tenants=a":                                          "line 1: field 4: expected",
		"ops viewer " + hash + " tenant=":                                            "a tenant is empty",
		"ops viewer " + hash + " expires=2030":                                       `expires is "2030"`,
		"ops admin " + hash + " tenant=a":                                            "admin with tenants",
		"ops viewer " + hash + " tenant=a\nops viewer " + hash:                       "line 2: the hash already belongs",
		"ops admin":                                    "line 1: found 2 fields",
		"\nops root " + hash:                           `line 2: role is "root"`,
		"ops admin hoptrace_TOKEN":                     "line 1: the third field is not sha256:",
		"oidc:ops admin " + hash:                       `name is "oidc:ops"`,
		"ops viewer " + hash + "\nother admin " + hash: `line 2: the hash already belongs to name "ops"`,
	} {
		path := filepath.Join(t.TempDir(), "tokens")
		testrequire.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		if actual := fmt.Sprint(ListTokens(path)); !strings.Contains(actual, expected) {
			t.Errorf("content %q gives %s, expected %s", content, actual, expected)
		}
	}
}

func FuzzParseTokenLines(f *testing.F) {
	f.Add("ops admin " + hashPrefix + strings.Repeat("ab", 32))
	f.Fuzz(func(t *testing.T, content string) {
		tokens, _ := parseTokenLines("tokens", strings.Split(content, "\n"))
		for _, identity := range tokens {
			if identity.Role < RoleViewer || identity.Role > RoleAdmin || validateTokenName(identity.Name) != nil {
				t.Fatalf("parsed invalid identity %+v", identity)
			}
		}
	})
}
