package web

import (
	"log/slog"
	"net/http"
	"net/url"

	"github.com/curiocloud/hoptrace/internal/requesttext"
)

// retryDelaySeconds is the delay after which a browser reloads a page that was unavailable.
const retryDelaySeconds = "2"

type startingPage struct {
	frame
	// Draft has the fields of a submitted form, so that it can be submitted again.
	Draft url.Values
}

// NewStartingHandler returns the handler of the web page for a controller that cannot serve it yet. It needs no token
// and discloses nothing. A page reloads itself until it is served.
func NewStartingHandler() http.Handler {
	s := newServer(nil, nil, slog.Default())
	mux := newStaticMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		page := startingPage{frame: frame{Title: "Starting"}, Draft: readDraft(request)}
		render(s, writer, request, http.StatusServiceUnavailable, "starting", page)
	})
	return protect(mux)
}

// readDraft returns the fields of the trace form that request submits or carries through the sign-in, or nil.
func readDraft(request *http.Request) url.Values {
	if request.PostFormValue("flow") == "" || request.URL.Path == "/flow" {
		return nil
	}
	draft := url.Values{}
	for _, name := range append([]string{"nonce"}, requesttext.FieldNames...) {
		if value := request.PostForm.Get(name); value != "" {
			draft.Set(name, value)
		}
	}
	return draft
}
