package apitest

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// The tokens that Authenticator accepts.
const (
	TracerToken = "tracer-token"
	ViewerToken = "viewer-token"
)

// Authenticator accepts TracerToken and ViewerToken.
type Authenticator struct{}

// Authenticate implements auth.Authenticator.
func (Authenticator) Authenticate(_ context.Context, token string) (auth.Identity, error) {
	switch token {
	case TracerToken:
		return auth.Identity{Name: "support", Role: auth.RoleTracer}, nil
	case ViewerToken:
		return auth.Identity{Name: "auditor", Role: auth.RoleViewer}, nil
	default:
		return auth.Identity{}, auth.ErrUnknownToken
	}
}

// NewHandler serves s behind Authenticator.
func (s *Service) NewHandler() http.Handler {
	_, handler := hoptracev1connect.NewTraceServiceHandler(s)
	return auth.NewMiddleware(handler, Authenticator{})
}

// StartServer serves handler over HTTP/2 and TLS on a loopback port, until the test ends. All servers have the same
// certificate.
func StartServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}
