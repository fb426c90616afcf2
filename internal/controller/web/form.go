package web

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/cli/client"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	recentTraceCount = 8
	// maxDoubleClickAge is the age up to which the trace of a form that is submitted again counts as new.
	maxDoubleClickAge = 5 * time.Second
)

type formPage struct {
	frame
	Fields  map[string]string
	Notices []string
	// Nonce identifies this rendering of the form, so that submitting it twice creates one trace.
	Nonce string
	// RerunID is that of the trace from which the form was filled.
	RerunID string
	Recent  traceTable
	Echo    flowEcho
	// NeedsConfirmation says that the form was not submitted, because Echo has notices that had not been shown.
	NeedsConfirmation bool
	// InvalidInput names the input that Error is about, if any.
	InvalidInput string
}

// formInput is a field with its value.
type formInput struct {
	requesttext.Field
	Value               string
	IsInvalid, HasFocus bool
}

// ListInputs returns the inputs of section.
func (p *formPage) ListInputs(section requesttext.FormSection) (inputs []formInput) {
	for _, field := range requesttext.Fields {
		if field.Section == section {
			inputs = append(inputs, formInput{field, p.Fields[field.Name], field.Name == p.InvalidInput, field.Name == cmp.Or(p.InvalidInput, "vm")})
		}
	}
	return inputs
}

// HasValueIn reports whether an input of section is not empty, or is invalid.
func (p *formPage) HasValueIn(section requesttext.FormSection) bool {
	return slices.ContainsFunc(p.ListInputs(section), func(input formInput) bool { return input.Value != "" || input.IsInvalid })
}

func readFields(values url.Values) map[string]string {
	fields := map[string]string{}
	for _, name := range requesttext.FieldNames {
		fields[name] = strings.TrimSpace(values.Get(name))
	}
	return fields
}

// newFormPage returns the form with the fields and the nonce of values. The nonce may have created a trace already.
func newFormPage(request *http.Request, values url.Values) *formPage {
	return &formPage{
		frame: newFrame(request, "New trace", "new"), Fields: readFields(values),
		Nonce: cmp.Or(values.Get("nonce"), client.NewIdempotencyKey()), RerunID: values.Get("rerun"),
	}
}

// showForm fills the form from the query's fields, or from the trace that the query's rerun names.
func (s *server) showForm(writer http.ResponseWriter, request *http.Request) error {
	request.Form.Del("nonce")
	page := newFormPage(request, request.Form)
	flowText, err := requesttext.GetFlowText(page.Fields)
	if err := cmp.Or(err, requesttext.NormalizeChoices(page.Fields)); err != nil {
		render(s, writer, page.fail(markInvalid(err)), "form", page)
		return nil
	}
	page.Fields["flow"], page.Notices = flowText, describeIgnoredParameters(request.Form, requesttext.FieldNames...)
	if page.RerunID != "" {
		earlier, err := s.getTrace(request, &pb.GetTraceRequest{Id: page.RerunID})
		if err != nil {
			return err
		}
		page.Fields, page.Notices = requesttext.Format(requesttext.NewRerun(earlier.GetRequest())), describeIgnoredParameters(request.Form, "rerun")
	}
	page.Fields["note"] = formatNoteInput(page.Fields["note"])
	// A list of running traces needs the store, as a new trace does, but not the archive.
	if _, err := s.service.ListTraces(request.Context(), connect.NewRequest(&pb.ListTracesRequest{PageSize: 1, RunningOnly: true})); err != nil {
		return err
	}
	if recent, err := s.service.ListTraces(request.Context(), connect.NewRequest(&pb.ListTracesRequest{PageSize: recentTraceCount})); err != nil {
		page.Error = "The recent traces could not be read: " + explain.Sanitize(client.ErrorMessage(err))
	} else {
		page.Recent.Traces = recent.Msg.GetTraces()
	}
	render(s, writer, http.StatusOK, "form", page)
	return nil
}

type flowEcho struct {
	Request *pb.TraceRequest
	Notices []string
	Error   error
}

// GetDigest identifies the notices of e.
func (e flowEcho) GetDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(e.Notices, "\n"))))
}

// echoFlow returns the fragment that says how the pasted flow and the form's conditions are understood.
func (s *server) echoFlow(writer http.ResponseWriter, request *http.Request) error {
	var echo flowEcho
	echo.Request, echo.Notices, echo.Error = requesttext.Parse(readFields(request.PostForm), &pb.TraceRequest{})
	render(s, writer, http.StatusOK, "flow-echo", echo)
	return nil
}

func (s *server) createTrace(writer http.ResponseWriter, request *http.Request) error {
	page := newFormPage(request, request.PostForm)
	traceRequest, notices, err := requesttext.Parse(page.Fields, &pb.TraceRequest{})
	if err != nil {
		page.Nonce = client.NewIdempotencyKey()
		render(s, writer, page.refuse(markInvalid(err), "flow"), "form", page)
		return nil
	}
	// The echo may not have been shown: it needs JavaScript and a moment. No condition is ignored without being shown.
	if page.Echo = (flowEcho{Request: traceRequest, Notices: notices}); len(notices) > 0 && request.PostForm.Get("shown") != page.Echo.GetDigest() {
		page.NeedsConfirmation, page.Nonce = true, client.NewIdempotencyKey()
		render(s, writer, http.StatusOK, "form", page)
		return nil
	}
	if page.RerunID != "" {
		if err := s.completeRerun(request, traceRequest, page.RerunID); err != nil {
			render(s, writer, page.fail(err), "form", page)
			return nil
		}
	}
	message := &pb.CreateTraceRequest{Request: traceRequest, IdempotencyKey: requesttext.DeriveKey(page.Nonce, traceRequest)}
	response, err := s.service.CreateTrace(request.Context(), connect.NewRequest(message))
	switch {
	case err != nil:
		// After any other error the trace may exist, and the same nonce finds it.
		if code := connect.CodeOf(err); code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition {
			page.Nonce = client.NewIdempotencyKey()
		}
		render(s, writer, page.refuse(err, ""), "form", page)
	case response.Msg.GetIsRepeated() && time.Since(response.Msg.GetTrace().GetSubmitTime().AsTime()).Abs() > maxDoubleClickAge:
		// A browser's history can bring a nonce back long after its trace, which may predate the repair that is to be checked.
		http.Redirect(writer, request, formatTracePath(response.Msg.GetTrace().GetId())+"?repeated=true", http.StatusSeeOther)
	default:
		redirectToTrace(writer, request, response.Msg.GetTrace().GetId())
	}
	return nil
}

// completeRerun gives rerun what the form does not show of trace earlierID: a NIC that was looked up, and the exact text of an unchanged note.
func (s *server) completeRerun(request *http.Request, rerun *pb.TraceRequest, earlierID string) error {
	namesNIC := rerun.GetVm() != "" && rerun.GetNic() != ""
	if namesNIC && rerun.GetNote() == "" {
		return nil
	}
	earlier, err := s.getTrace(request, &pb.GetTraceRequest{Id: earlierID})
	if namesNIC && connect.CodeOf(err) == connect.CodeNotFound {
		return nil // The trace has expired, and the form is complete without it.
	}
	if err != nil {
		return err
	}
	requesttext.KeepNIC(rerun, earlier)
	if note := earlier.GetRequest().GetNote(); rerun.GetNote() == formatNoteInput(note) {
		rerun.Note = note
	}
	return nil
}

var lineBreakReplacer = strings.NewReplacer("\r\n", " ", "\r", " ", "\n", " ")

// formatNoteInput returns note as one line. A browser removes the line breaks from the value of an input, which would join words.
func formatNoteInput(note string) string { return strings.TrimSpace(lineBreakReplacer.Replace(note)) }

func formatTracePath(id string) string { return "/traces/" + url.PathEscape(id) }

func redirectToTrace(writer http.ResponseWriter, request *http.Request, id string) {
	http.Redirect(writer, request, formatTracePath(id), http.StatusSeeOther)
}
