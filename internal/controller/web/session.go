package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
)

type signInPage struct {
	frame
	// Next is the path to open after signing in.
	Next string
	// Draft has the fields of a trace form that was submitted without a session. The form shows them after signing in.
	Draft url.Values
	// IsCancellation says that a request to cancel a trace was refused for lack of a session.
	IsCancellation bool
	// LastSignOut is the value of the cookie signOutCookieName.
	LastSignOut string
}

func newSignInPage(request *http.Request, next string) signInPage {
	return signInPage{frame: newFrame(request, "Sign in", ""), Next: next, LastSignOut: readLastSignOut(request)}
}

// requireSession authenticates every request by the token in its cookies. A session survives the failure of a controller,
// and ends when it is signed out or its token is revoked.
func (s *server) requireSession(handle pageHandler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		page := newSignInPage(request, "/")
		if request.Pattern == exportPattern {
			page.Next = formatTracePath(request.PathValue("id")) + "?export=true" // A download would leave the sign-in form in the window.
		} else if request.Method == http.MethodGet {
			page.Next = request.URL.RequestURI()
		} else if id := request.PathValue("id"); id != "" {
			page.Next, page.IsCancellation = formatTracePath(id)+"?cancellation=unauthenticated", true
		}
		value := readSessionCookies(request)
		if value == "" {
			page.Draft = readDraft(request)
			render(s, writer, http.StatusUnauthorized, "sign-in", page)
			return
		}
		ctx, err := s.resumeSession(writer, request, value)
		if err != nil {
			page.Draft = readDraft(request)
			render(s, writer, page.fail(err), "sign-in", &page)
			return
		}
		request = request.WithContext(ctx)
		if err = request.ParseForm(); err != nil {
			err = markInvalid(fmt.Errorf("read the form, of at most %d bytes: %w", maxFormBytes, err))
		} else {
			err = handle(writer, request)
		}
		if err != nil {
			failure := newFrame(request, "Error", "")
			render(s, writer, failure.fail(err), "error", &failure)
		}
	})
}

// resumeSession authenticates the session whose cookies have value.
func (s *server) resumeSession(writer http.ResponseWriter, request *http.Request, value string) (context.Context, error) {
	current, err := decodeSession(request.Context(), value)
	if err != nil {
		return nil, err
	}
	if current.needsClusterKey {
		writeSession(writer, request, current)
	}
	return auth.Authenticate(request.Context(), sessionAuthenticator{s, current}, current.token)
}

func (s *server) authenticate(request *http.Request, token string) (context.Context, error) {
	// The authenticator gets a token of any size, because it records the failures.
	ctx, err := auth.Authenticate(request.Context(), s.authenticator, token)
	return ctx, cmp.Or(checkTokenSize(token), err)
}

func checkTokenSize(token string) error {
	if size := len(token); size == 0 || size > auth.MaxTokenLength {
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("the token has %d bytes, expected 1 to %d", size, auth.MaxTokenLength))
	}
	return nil
}

func readToken(request *http.Request) string {
	return strings.TrimSpace(request.PostFormValue("token"))
}

// readNextPath returns the path on this site that the sign-in form of request leads to.
func readNextPath(request *http.Request) string {
	next := request.PostFormValue("next")
	path, _, _ := strings.Cut(next, "?")
	// Browsers read "//host", "/\host" and such paths with a tab or line break in them as another site.
	if !strings.HasPrefix(path, "/") || strings.Contains(path, "//") || strings.ContainsAny(path, "\\\t\r\n") {
		return "/"
	}
	return next
}

func (s *server) signIn(writer http.ResponseWriter, request *http.Request) {
	page := newSignInPage(request, readNextPath(request))
	page.Draft = readDraft(request)
	if err := checkSignInForm(request); err != nil {
		render(s, writer, page.fail(err), "sign-in", &page)
		return
	}
	token := readToken(request)
	ctx, err := s.authenticate(request, token)
	if err != nil {
		render(s, writer, page.fail(err), "sign-in", &page)
		return
	}
	startSession(writer, request, token)
	if page.Draft != nil {
		request = request.WithContext(ctx)
		render(s, writer, http.StatusOK, "form", newFormPage(request, page.Draft))
		return
	}
	http.Redirect(writer, request, page.Next, http.StatusSeeOther)
}
