package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

const (
	// signOutCookieName has a random value that each sign-out of the browser replaces. A sign-in form repeats the value at its
	// rendering, so the browser's history cannot submit it again after a sign-out.
	signOutCookieName = "__Host-hoptrace-sign-out"
	// signOutCookieSeconds is the longest lifetime that browsers give a cookie.
	signOutCookieSeconds = 400 * 24 * 60 * 60
	signOutLogTimeout    = 5 * time.Second
)

var errSignedOut = errors.New("the session was signed out")

// SignOutLog has the signed-out sessions of all controllers. *store.Store implements it.
type SignOutLog interface {
	RecordSignOut(ctx context.Context, shard byte, sessionID uint64) error
	IsSignedOut(ctx context.Context, shard byte, sessionID uint64) (bool, error)
}

// checkSignOut returns a *connect.Error if current was signed out, or if that is unknown.
func (s *server) checkSignOut(ctx context.Context, current session) error {
	ctx, cancel := context.WithTimeout(ctx, signOutLogTimeout)
	defer cancel()
	shard, sessionID := current.getID()
	isSignedOut, err := s.signOuts.IsSignedOut(ctx, shard, sessionID)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the store is unavailable, so the session cannot be checked: %w", err))
	}
	if isSignedOut {
		return connect.NewError(connect.CodeUnauthenticated, errSignedOut)
	}
	return nil
}

// sessionAuthenticator also refuses the token of a session that was signed out, which ends the session's open streams.
type sessionAuthenticator struct {
	server  *server
	session session
}

// Authenticate implements auth.Authenticator.
func (a sessionAuthenticator) Authenticate(ctx context.Context, token string) (auth.Identity, error) {
	identity, err := a.server.authenticator.Authenticate(ctx, token)
	if err != nil {
		return auth.Identity{}, err
	}
	return identity, a.server.checkSignOut(ctx, a.session)
}

type signOutPage struct {
	frame
	// Session is the value of the deleted cookies, with which the sign-out is repeated.
	Session string
}

// signOut always deletes the session from the browser. If copies of the cookie remain valid, the page says so and tries again.
func (s *server) signOut(writer http.ResponseWriter, request *http.Request) {
	value := request.PostFormValue("session")
	if value == "" {
		value = readSessionCookies(request)
		setSessionCookies(writer, request, "", -1)
		setCookie(writer, signOutCookieName, rand.Text(), signOutCookieSeconds)
	}
	if err := s.endSession(request.Context(), value); err != nil {
		page := signOutPage{frame: newFrame(request, "Sign out", ""), Session: value}
		render(s, writer, page.fail(connect.NewError(connect.CodeUnavailable, cmp.Or(errors.Unwrap(err), err))), "sign-out", &page)
		return
	}
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}

// endSession returns nil once no controller accepts the session with value.
func (s *server) endSession(ctx context.Context, value string) error {
	if !strings.HasPrefix(value, encryptedPrefix) {
		return nil
	}
	if s.signOuts == nil {
		return errStarting
	}
	current, err := decodeSession(ctx, value)
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, signOutLogTimeout)
	defer cancel()
	shard, sessionID := current.getID()
	return s.signOuts.RecordSignOut(ctx, shard, sessionID)
}

func readLastSignOut(request *http.Request) string {
	if cookie, err := request.Cookie(signOutCookieName); err == nil {
		return cookie.Value
	}
	return ""
}

// checkSignInForm returns an error if the browser has signed out since the sign-in form of request was rendered.
func checkSignInForm(request *http.Request) error {
	if request.PostFormValue("last_sign_out") != readLastSignOut(request) && request.PostForm.Has("last_sign_out") {
		return connect.NewError(connect.CodeUnauthenticated, errors.New("this browser has signed out since that form was opened; enter the token again"))
	}
	return nil
}
