package web

import (
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller/web/drawing"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type pathView struct {
	explain.Path
	Graph drawing.Graph
	// Grid and Bars are nil while the trace runs.
	Grid *drawing.Grid
	Bars *drawing.Timeline
}

type progressView struct {
	Phase   string
	Notices []explain.Notice
	Paths   []pathView
}

type tracePage struct {
	frame
	Trace    *pb.Trace
	Lead     *pb.Lead
	Headline string
	Underlay []explain.UnderlayReport
	Lost     *explain.LostFlows
	// Paths has first the direction that leads the headline.
	Paths    []pathView
	Progress progressView
	Evidence []explain.Table
	Markdown string
	// IsRepeated says that the form which led here had been submitted before, and started no trace.
	IsRepeated bool
	// StartsExport says that a link to the export led here, through the sign-in.
	StartsExport bool
	// Cancellation says what became of the request to cancel that led here, if one did.
	Cancellation string
}

func (s *server) getTrace(request *http.Request, message *pb.GetTraceRequest) (*pb.Trace, error) {
	response, err := s.service.GetTrace(request.Context(), connect.NewRequest(message))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetTrace(), nil
}

func (s *server) showTrace(writer http.ResponseWriter, request *http.Request) error {
	trace, err := s.getTrace(request, &pb.GetTraceRequest{Id: request.PathValue("id"), IncludeEvidence: true})
	if err != nil {
		return err
	}
	page := tracePage{
		frame: newFrame(request, explain.FormatStatus(trace)+": "+explain.FormatPort(trace), ""), Trace: trace,
		Evidence: explain.BuildEvidenceTables(trace), Markdown: explain.FormatMarkdownWith(trace, explain.FormLabels),
		StartsExport: request.Form.Has("export"), Progress: buildProgress(&pb.WatchTraceResponse{Trace: trace}),
	}
	page.IsRepeated, page.Cancellation = request.Form.Has("repeated"), describeCancellation(request.Form.Get("cancellation"), trace)
	for _, path := range explain.DescribePaths(trace) {
		page.Paths = append(page.Paths, pathView{path, drawing.NewGraph(path), drawing.NewGrid(path), drawing.NewTimeline(path)})
	}
	if len(page.Paths) > 1 && page.Paths[1].IsLeading {
		slices.Reverse(page.Paths)
	}
	page.Lead, page.Headline, page.Underlay = explain.FormatLead(trace), explain.FormatHeadline(trace), explain.DescribeUnderlay(trace)
	page.Lost = explain.DescribeLostFlows(trace)
	render(s, writer, http.StatusOK, "trace", page)
	return nil
}

func buildProgress(update *pb.WatchTraceResponse) progressView {
	view := progressView{Phase: explain.FormatPhase(update.GetProgress()), Notices: explain.ListNotices(update, explain.FormLabels)}
	for _, path := range explain.DescribeProgress(update) {
		view.Paths = append(view.Paths, pathView{Path: path, Graph: drawing.NewGraph(path)})
	}
	return view
}

// streamProgress sends server-sent events: "progress" with a fragment of provisional counts, and last "verdict".
// After a failure the stream just ends, and the browser opens another.
func (s *server) streamProgress(writer http.ResponseWriter, request *http.Request) error {
	writer.Header().Set("Content-Type", "text/event-stream")
	err := s.service.StreamTrace(request.Context(), request.PathValue("id"), func(update *pb.WatchTraceResponse) error {
		event := "verdict"
		var fragment strings.Builder
		if update.GetTrace().GetVerdict() == nil {
			event = "progress"
			if err := s.templates.ExecuteTemplate(&fragment, "progress", buildProgress(update)); err != nil {
				return err
			}
		}
		fmt.Fprintf(writer, "retry: 1000\nevent: %s\ndata: %s\n\n", event, strings.ReplaceAll(fragment.String(), "\n", "\ndata: "))
		return http.NewResponseController(writer).Flush()
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return err
	}
	return nil
}

func (s *server) exportTrace(writer http.ResponseWriter, request *http.Request) error {
	trace, err := s.getTrace(request, &pb.GetTraceRequest{Id: request.PathValue("id"), IncludeEvidence: true})
	if err != nil {
		return err
	}
	encoded, err := explain.JSONOptions.Marshal(trace)
	if err != nil {
		return err
	}
	text, err := explain.IndentJSON(encoded)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": "trace-" + trace.GetId() + ".json"}))
	_, _ = io.WriteString(writer, text) // Fails only if the browser has disconnected.
	return nil
}
