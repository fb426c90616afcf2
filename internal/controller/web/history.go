package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	historyPageSize = 50
	// maxEmptyPageCount bounds the pages of ListTraces without a match that one request passes over.
	maxEmptyPageCount = 20
)

type traceTable struct {
	Traces []*pb.Trace
	// SwitchID, if set, is named in each finding that concerns it.
	SwitchID string
}

type historyPage struct {
	frame
	Query   url.Values
	Table   traceTable
	Notices []string
	// NextURL is empty on the last page.
	NextURL string
}

// showHistory lists the traces that match the query. A VM field that holds a trace ID or a link opens that trace.
func (s *server) showHistory(writer http.ResponseWriter, request *http.Request) error {
	page := historyPage{frame: newFrame(request, "History", "history"), Query: request.Form}
	// Every page of one search reads an age, or "today", from the same instant.
	searchTime, err := time.Parse(time.RFC3339Nano, request.Form.Get("search_time"))
	if err != nil {
		searchTime = time.Now()
	}
	filter, err := parseFilter(request.Form, searchTime)
	if err != nil {
		render(s, writer, page.fail(markInvalid(err)), "history", &page)
		return nil
	}
	if id, isLink := requesttext.FindTraceID(filter.GetVm()); id != "" {
		switch trace, err := s.getTrace(request, &pb.GetTraceRequest{Id: id}); {
		case err == nil:
			redirectToTrace(writer, request, trace.GetId())
			return nil
		case isLink:
			render(s, writer, page.fail(err), "history", &page)
			return nil
		}
	}
	response, err := s.listTraces(request.Context(), filter)
	if err != nil {
		render(s, writer, page.fail(err), "history", &page)
		return nil
	}
	page.Table = traceTable{response.GetTraces(), filter.GetSwitchId()}
	page.Notices = slices.Concat(
		describeIgnoredParameters(request.Form, filterNames...), requesttext.DescribeTimeRange(filter), explain.DescribeOmission(response.GetOmittedTraceCount()))
	if token := response.GetNextPageToken(); token != "" {
		next := maps.Clone(request.Form)
		next.Set("page", token)
		next.Set("search_time", searchTime.UTC().Format(time.RFC3339Nano))
		page.NextURL = "/traces?" + next.Encode()
	}
	render(s, writer, http.StatusOK, "history", page)
	return nil
}

// listTraces returns the first page that is not empty. It advances the page token of filter.
func (s *server) listTraces(ctx context.Context, filter *pb.ListTracesRequest) (*pb.ListTracesResponse, error) {
	for pageCount := 1; ; pageCount++ {
		response, err := s.service.ListTraces(ctx, connect.NewRequest(filter))
		if err != nil {
			return nil, err
		}
		page := response.Msg
		if len(page.GetTraces()) > 0 || page.GetOmittedTraceCount() > 0 || page.GetNextPageToken() == "" || pageCount == maxEmptyPageCount {
			return page, nil
		}
		filter.PageToken = page.GetNextPageToken()
	}
}

// filterNames are the query parameters that showHistory reads.
var filterNames = []string{"vm", "tenant", "switch", "submitter", "note", "outcome", "since", "until", "incident", "verdict_since", "title", "page", "search_time"}

func parseFilter(query url.Values, now time.Time) (*pb.ListTracesRequest, error) {
	getValue := func(name string) string { return strings.TrimSpace(query.Get(name)) }
	outcome := getValue("outcome")
	filter := &pb.ListTracesRequest{
		PageSize: historyPageSize, PageToken: getValue("page"), Vm: getValue("vm"), Tenant: getValue("tenant"),
		SwitchId: getValue("switch"), Submitter: getValue("submitter"), Note: getValue("note"), IncidentKey: query.Get("incident"),
		Outcome: pb.Outcome(pb.Outcome_value[outcome]), RunningOnly: outcome == "running",
	}
	if outcome != "" && filter.GetOutcome() == pb.Outcome_outcome_unspecified && !filter.GetRunningOnly() {
		return nil, fmt.Errorf("outcome is %q, expected denied, dropped, no_loss, inconclusive or running", outcome)
	}
	if text := getValue("verdict_since"); text != "" {
		instant, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return nil, fmt.Errorf("verdict_since is %.60q, expected an RFC 3339 time", text)
		}
		filter.VerdictSince = timestamppb.New(instant)
	}
	return filter, requesttext.SetTimeRange(filter, getValue("since"), getValue("until"), now)
}

// formatIncidentURL returns the history of the traces that incident counts.
func formatIncidentURL(incident *pb.Incident) string {
	query := url.Values{"incident": {incident.GetKey()}, "verdict_since": {incident.GetFirstTime().AsTime().Format(time.RFC3339Nano)}}
	query.Set("title", fmt.Sprintf("%s of %s, %.300s",
		explain.FormatCount(incident.GetTraceCount(), "trace"), explain.FormatCount(incident.GetTenantCount(), "tenant"), explain.DescribeIncident(incident)))
	switchID := cmp.Or(incident.GetSite().GetSwitchId(), incident.GetUnproven().GetSwitchId())
	if cause := incident.GetCommonCause(); cause != nil {
		switchID = cause.GetSwitchId()
	}
	if switchID != "" {
		query.Set("switch", switchID)
	}
	return "/traces?" + query.Encode()
}

type incidentsPage struct {
	frame
	Period      string
	ReadTime    time.Time
	Incidents   []*pb.Incident
	Unreachable []*pb.UnreachableSwitch
	Notices     []string
}

func (s *server) showIncidents(writer http.ResponseWriter, request *http.Request) error {
	page := incidentsPage{frame: newFrame(request, "Incidents", "incidents"), Period: cmp.Or(request.Form.Get("period"), "1h")}
	period, err := requesttext.ParseDuration("period", page.Period)
	if err != nil {
		return markInvalid(err)
	}
	response, err := s.service.ListIncidents(request.Context(), connect.NewRequest(&pb.ListIncidentsRequest{Period: durationpb.New(period), Limit: explain.MaxIncidentCount, GroupByCause: true}))
	if err != nil {
		return err
	}
	page.ReadTime, page.Notices = time.Now(), explain.LimitIncidents(response.Msg, explain.MaxIncidentCount)
	page.Notices = append(page.Notices, describeIgnoredParameters(request.Form, "period")...)
	page.Incidents, page.Unreachable = response.Msg.GetIncidents(), response.Msg.GetUnreachableSwitches()
	render(s, writer, http.StatusOK, "incidents", page)
	return nil
}
