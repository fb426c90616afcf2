package auth

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// MaxTokenLength bounds the work that an unauthenticated caller can cause. A token of Entra ID with 200 groups has about 12 KB.
const MaxTokenLength = 16 << 10

var (
	// ErrUnknownToken is returned by an Authenticator that did not issue the token.
	ErrUnknownToken = errors.New("the bearer token is not valid")
	// ErrProviderUnavailable is returned by an Authenticator that cannot check the token now.
	ErrProviderUnavailable = errors.New("the identity provider is unavailable")
)

// Authenticator maps a bearer token to the caller's identity.
type Authenticator interface {
	Authenticate(ctx context.Context, token string) (Identity, error)
}

// NewMiddleware returns a handler that calls next, with the Identity in the request's context,
// only if authenticator accepts the request's bearer token. It refuses every other request
// before reading its body, in the caller's RPC protocol.
func NewMiddleware(next http.Handler, authenticator Authenticator) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, err := authenticateRequest(request, authenticator)
		if err == nil {
			next.ServeHTTP(writer, request.WithContext(ctx))
			return
		}
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			writer.Header().Set("WWW-Authenticate", `Bearer realm="hoptrace"`)
		}
		_ = errorWriter.Write(writer, request, err) // Fails only if the caller has disconnected.
	})
}

// RequireRole returns a handler that refuses a caller without role before it reads the request's body.
func RequireRole(next http.Handler, role Role, audit *AuditLog) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := Require(request.Context(), role); err != nil {
			audit.RecordRefusal(request.Context(), request.URL.Path, err)
			_ = errorWriter.Write(writer, request, err) // Fails only if the caller has disconnected.
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func authenticateRequest(request *http.Request, authenticator Authenticator) (context.Context, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	token = strings.TrimSpace(token)
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New(`the request has no bearer token, expected the header "Authorization: Bearer TOKEN"`))
	}
	return Authenticate(request.Context(), authenticator, token)
}

// Chain is an Authenticator that asks each of its elements until one knows the token. An empty
// Chain refuses every token.
type Chain []Authenticator

// Authenticate implements Authenticator.
func (c Chain) Authenticate(ctx context.Context, token string) (Identity, error) {
	if len(token) > MaxTokenLength {
		return Identity{}, fmt.Errorf("the bearer token has %d bytes, expected at most %d", len(token), MaxTokenLength)
	}
	for _, authenticator := range c {
		identity, err := authenticator.Authenticate(ctx, token)
		if !errors.Is(err, ErrUnknownToken) {
			return identity, err
		}
	}
	return Identity{}, ErrUnknownToken
}
