package web

import (
	"errors"
	"log/slog"
	"net/http"
	"net/url"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
)

var errStarting = connect.NewError(connect.CodeUnavailable, errors.New("this controller is starting, or is waiting for the other controllers"))

type startingPage struct {
	frame
	// Draft has the fields of a submitted form, so that it can be submitted again.
	Draft url.Values
}

// NewStartingHandler returns the handler of the web page for a controller that cannot serve it yet. It needs no token
// and discloses nothing. A page reloads itself until it is served.
func NewStartingHandler() http.Handler {
	s := newServer(nil, nil, nil, slog.Default())
	mux := newStaticMux()
	showStarting := func(writer http.ResponseWriter, request *http.Request) {
		page := startingPage{frame: newFrame(request, "Starting", ""), Draft: readDraft(request)}
		page.Reloads = page.isRead
		render(s, writer, http.StatusServiceUnavailable, "starting", page)
	}
	mux.HandleFunc("/", showStarting)
	mux.HandleFunc("POST /sign-out", s.signOut)
	// The cookie grants nothing by itself: its token is checked on each request that is served.
	mux.HandleFunc("POST /sign-in", func(writer http.ResponseWriter, request *http.Request) {
		if token := readToken(request); checkTokenSize(token) == nil && checkSignInForm(request) == nil {
			startSession(writer, request, token)
		}
		if readDraft(request) != nil {
			showStarting(writer, request)
			return
		}
		http.Redirect(writer, request, readNextPath(request), http.StatusSeeOther)
	})
	mux.HandleFunc("POST /traces/{id}/cancel", func(writer http.ResponseWriter, request *http.Request) {
		s.showPendingCancellation(writer, request, errStarting)
	})
	return protect(mux)
}

// readDraft returns the fields of the trace form that request submits or carries through the sign-in, or nil.
func readDraft(request *http.Request) url.Values {
	if request.PostFormValue("flow") == "" || request.URL.Path == "/flow" {
		return nil
	}
	draft := url.Values{}
	for _, name := range append([]string{"nonce", "rerun"}, requesttext.FieldNames...) {
		if value := request.PostForm.Get(name); value != "" {
			draft.Set(name, value)
		}
	}
	return draft
}
