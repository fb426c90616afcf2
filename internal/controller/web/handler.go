// Package web serves the web page: server-rendered HTML over the same service, tokens and roles as the API.
package web

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"log/slog"
	"net/http"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const (
	maxFormBytes          = 64 << 10
	exportPattern         = "GET /traces/{id}/export"
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

//go:embed templates static
var files embed.FS

// Service is the controller's trace service. It checks the role of the identity in each call's context.
type Service interface {
	hoptracev1connect.TraceServiceHandler
	// ListSwitchTenants is that of the inventory service.
	ListSwitchTenants(context.Context, *connect.Request[pb.ListSwitchTenantsRequest]) (*connect.Response[pb.ListSwitchTenantsResponse], error)
	// StreamTrace is WatchTrace for a caller in this process. It calls send sequentially.
	StreamTrace(ctx context.Context, id string, send func(*pb.WatchTraceResponse) error) error
}

type server struct {
	service       Service
	authenticator auth.Authenticator
	// signOuts is nil while the controller starts.
	signOuts  SignOutLog
	templates *template.Template
	logger    *slog.Logger
}

func newServer(service Service, authenticator auth.Authenticator, signOuts SignOutLog, logger *slog.Logger) *server {
	templates := template.Must(template.New("").Funcs(template.FuncMap{
		"sanitize": explain.Sanitize, "selection": explain.FormatSelection, "port": explain.FormatPort,
		"status": explain.FormatStatus, "finding": explain.FormatFindingAt,
		"outcomeTone": explain.GetOutcomeTone, "facts": explain.ListFacts, "formatTime": explain.FormatTime, "count": explain.FormatCount[uint32],
		"describeOmittedMembers": explain.DescribeOmittedMembers,
		"describeIncident":       explain.DescribeIncident, "describeUnreachable": explain.DescribeUnreachable, "incidentURL": formatIncidentURL,
		"nextStep":         func(trace *pb.Trace) string { return explain.FormatNextStepWith(trace, explain.FormLabels) },
		"incidentSwitches": listIncidentSwitches,
		"increment":        func(index uint32) uint32 { return index + 1 },
		"maxFormBytes":     func() int { return maxFormBytes },
		"list":             func(items ...string) []string { return items },
	}).ParseFS(files, "templates/*.html"))
	return &server{service, authenticator, signOuts, templates, logger}
}

func newStaticMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "max-age=300")
		http.ServeFileFS(writer, request, files, "static/"+request.PathValue("name"))
	})
	return mux
}

// NewHandler returns the handler of the web page, for the root of a controller's HTTPS listener.
func NewHandler(service Service, authenticator auth.Authenticator, signOuts SignOutLog, logger *slog.Logger) http.Handler {
	s, mux := newServer(service, authenticator, signOuts, logger), newStaticMux()
	mux.HandleFunc("POST /sign-in", s.signIn)
	mux.HandleFunc("POST /sign-out", s.signOut)
	mux.Handle("GET /sign-in", http.RedirectHandler("/", http.StatusSeeOther))
	for pattern, handle := range map[string]pageHandler{
		"GET /{$}":                 s.showForm,
		"POST /flow":               s.echoFlow,
		"POST /traces":             s.createTrace,
		"GET /traces":              s.showHistory,
		"GET /traces/{id}":         s.showTrace,
		exportPattern:              s.exportTrace,
		"POST /traces/{id}/cancel": s.cancelTrace,
		"GET /check":               s.showCheck,
		"GET /drops":               s.showDrops,
		"GET /inventory":           s.showInventory,
		"GET /incidents":           s.showIncidents,
		"/":                        reportUnknownPage,
	} {
		mux.Handle(pattern, s.requireSession(handle))
	}
	mux.Handle("GET /traces/{id}/progress", rpclimit.LimitWriteTime(s.requireSession(s.streamProgress), rpclimit.StreamWriteTimeout))
	return protect(mux)
}

// protect adds the security headers to handler, and refuses large and cross-origin requests.
func protect(handler http.Handler) http.Handler {
	protected := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(handler, maxFormBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		// By this header, page.js tells a controller's error from a load balancer's.
		header.Set("Hoptrace-Page", "1")
		protected.ServeHTTP(writer, request)
	})
}

// pageHandler serves an authenticated request. It returns an error only before it has written a response.
type pageHandler func(http.ResponseWriter, *http.Request) error

func reportUnknownPage(http.ResponseWriter, *http.Request) error {
	return connect.NewError(connect.CodeNotFound, errors.New("there is no such page"))
}

// frame is what every page shows around its content.
type frame struct {
	Title string
	// Section is the highlighted navigation link.
	Section string
	// Caller has the zero Role before sign-in, and if its token maps to no role.
	Caller     auth.Identity
	IsSignedIn bool
	Error      string
	// Reloads says that the page stands for one that is unavailable, and is replaced when that can be served.
	Reloads bool
	// isRead says that the request changed nothing, so a reload may repeat it.
	isRead bool
}

// CanTrace reports whether the caller may create and cancel traces.
func (f frame) CanTrace() bool { return f.Caller.Role >= auth.RoleTracer }

func newFrame(request *http.Request, title, section string) frame {
	caller, isSignedIn := auth.FromContext(request.Context())
	return frame{Title: title, Section: section, Caller: caller, IsSignedIn: isSignedIn, isRead: request.Method != http.MethodPost}
}

// fail puts err on the page, and returns the HTTP status for it.
func (f *frame) fail(err error) int {
	f.Error = explain.Sanitize(client.ErrorMessage(err))
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeAlreadyExists, connect.CodeFailedPrecondition:
		return http.StatusBadRequest
	case connect.CodeUnauthenticated:
		return http.StatusUnauthorized
	case connect.CodePermissionDenied:
		return http.StatusForbidden
	case connect.CodeNotFound:
		return http.StatusNotFound
	case connect.CodeResourceExhausted:
		return http.StatusTooManyRequests
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		f.Reloads = f.isRead
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

func markInvalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }

// render writes the template name. A page is rendered in full first, so that a failure never sends half of one.
func render[Page any](s *server, writer http.ResponseWriter, status int, name string, page Page) {
	var buffer bytes.Buffer
	if err := s.templates.ExecuteTemplate(&buffer, name, page); err != nil {
		s.logger.Error("render page", "template", name, "error", err)
		http.Error(writer, "the page could not be rendered", http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = buffer.WriteTo(writer) // Fails only if the browser has disconnected.
}
