package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/auth"
)

type signInPage struct {
	frame
	// Next is the path to open after signing in.
	Next string
	// Draft has the fields of a trace form that was submitted without a session. The form shows them after signing in.
	Draft url.Values
	// IsCancellation says that a request to cancel a trace was refused for lack of a session.
	IsCancellation bool
}

// requireSession authenticates every request by the token in its cookie. Controllers keep no session state, so a
// session survives their failures and ends when its token is revoked.
func (s *server) requireSession(handle pageHandler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		page := signInPage{frame: newFrame(request, "Sign in", ""), Next: "/"}
		if request.Method == http.MethodGet {
			page.Next = request.URL.RequestURI()
		} else if id := request.PathValue("id"); id != "" {
			page.Next, page.IsCancellation = formatTracePath(id)+"?cancellation=unauthenticated", true
		}
		cookie, err := request.Cookie(cookieName)
		if err != nil {
			page.Draft = readDraft(request)
			render(s, writer, http.StatusUnauthorized, "sign-in", page)
			return
		}
		var ctx context.Context
		token, err := readSessionToken(writer, request, cookie.Value)
		if err == nil {
			ctx, err = s.authenticate(request, token)
		}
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

func (s *server) authenticate(request *http.Request, token string) (context.Context, error) {
	// The authenticator gets a token of any size, because it records the failures.
	ctx, err := auth.Authenticate(request.Context(), s.authenticator, token)
	return ctx, cmp.Or(checkTokenSize(token), err)
}

func checkTokenSize(token string) error {
	if size := len(url.QueryEscape(token)); size == 0 || size > maxCookieValueBytes {
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("the token has %d bytes, expected 1 to %d", size, maxCookieValueBytes))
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
	page := signInPage{frame: newFrame(request, "Sign in", ""), Next: readNextPath(request), Draft: readDraft(request)}
	token := readToken(request)
	ctx, err := s.authenticate(request, token)
	if err != nil {
		render(s, writer, page.fail(err), "sign-in", &page)
		return
	}
	storeToken(writer, request, token)
	if page.Draft != nil {
		request = request.WithContext(ctx)
		render(s, writer, http.StatusOK, "form", newFormPage(request, page.Draft))
		return
	}
	http.Redirect(writer, request, page.Next, http.StatusSeeOther)
}

func (s *server) signOut(writer http.ResponseWriter, request *http.Request) {
	setSessionCookies(writer, request, "", -1)
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}
