package auth

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
)

// credential is the token of one request. It was last accepted at checkTime.
type credential struct {
	authenticator Authenticator
	token         string
	checkTime     time.Time
}

type credentialKey struct{}

// Authenticate returns a context that carries the Identity of token, and what Reauthenticate needs. Its error is a
// *connect.Error with code unauthenticated or unavailable.
func Authenticate(ctx context.Context, authenticator Authenticator, token string) (context.Context, error) {
	checked := &credential{authenticator: authenticator, token: token}
	identity, err := checked.check(ctx)
	if err != nil {
		return nil, err
	}
	return NewContext(context.WithValue(ctx, credentialKey{}, checked), identity), nil
}

// Reauthenticate returns a *connect.Error if the token of ctx has expired, was revoked or now gives another Identity.
// A call that waits must call it before each reply, from one goroutine at a time. It checks the token at most once in
// tokenReloadInterval, and accepts a caller without a token, such as one from NewContext.
func Reauthenticate(ctx context.Context) error {
	checked, hasToken := ctx.Value(credentialKey{}).(*credential)
	if !hasToken || time.Since(checked.checkTime) < tokenReloadInterval {
		return nil
	}
	current, err := checked.check(ctx)
	if err != nil {
		return err
	}
	if caller, _ := FromContext(ctx); current.Name != caller.Name || current.Role != caller.Role || !slices.Equal(current.Tenants, caller.Tenants) {
		return connect.NewError(connect.CodeUnavailable, errors.New("the token's name, role or tenants have changed; repeat the call"))
	}
	return nil
}

func (c *credential) check(ctx context.Context) (Identity, error) {
	identity, err := c.authenticator.Authenticate(ctx, c.token)
	var connectError *connect.Error
	switch {
	case errors.As(err, &connectError):
		return Identity{}, connectError
	case errors.Is(err, ErrProviderUnavailable):
		return Identity{}, connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		return Identity{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	c.checkTime = time.Now()
	return identity, nil
}
