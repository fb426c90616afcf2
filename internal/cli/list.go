package cli

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxPageSize = 1000

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [VM | VM/NIC | LINK]",
		Short: "List traces, newest first",
		Long: "List prints the traces that match all filters. The argument is the same as --vm.\n" +
			"A time is an age such as 2h or 7d, or a date such as 2027-01-31, 31 Jan or yesterday, with or without a time of day in UTC.",
		Example: "  hoptrace list --tenant acme --since 7d --note 4711\n  hoptrace list vm-42/eth0 --since 'Jan 4' --until yesterday\n" +
			"  hoptrace list --switch nat-17 --outcome dropped",
		Args: cobra.MaximumNArgs(1),
	}
	request, set := &pb.ListTracesRequest{}, command.Flags()
	set.SortFlags = false
	set.StringVar(&request.Vm, "vm", "", "only traces of this VM or vm/nic, in any letter case; or the trace with this ID or link")
	set.StringVar(&request.Tenant, "tenant", "", "only traces of this tenant")
	set.StringVar(&request.Note, "note", "", "only traces whose note has every word of this `text`")
	set.StringVar(&request.SwitchId, "switch", "", "only traces that have this switch in a loss site, found it unreachable, restarted, stalled, without the NIC or losing unmarked packets, or wait for it")
	set.StringVar(&request.Submitter, "submitter", "", "only traces submitted by this caller")
	outcome := addChoiceFlag(command, "outcome", "", "only traces with this outcome", "", "denied", "dropped", "no_loss", "inconclusive")
	set.BoolVar(&request.RunningOnly, "running", false, "only traces that have no verdict yet")
	since := set.String("since", "", "only traces submitted since this `time`")
	until := set.String("until", "", "only traces submitted before this `time`; a date includes its whole day")
	limit := set.Uint32("limit", 50, "most traces to print; 0 for all")
	set.StringVar(&request.PageToken, "page-token", "", "continue an earlier listing")
	command.MarkFlagsMutuallyExclusive("outcome", "running")
	return withSession(command, func(s *session, arguments []string) error {
		if len(arguments) > 0 && request.GetVm() != "" {
			return markInvalid(fmt.Errorf("the argument is %q and --vm is %q, expected one of them", arguments[0], request.GetVm()))
		}
		if len(arguments) > 0 {
			request.Vm = arguments[0]
		}
		request.Outcome = pb.Outcome(pb.Outcome_value[outcome.value])
		if err := requesttext.SetTimeRange(request, *since, *until, time.Now()); err != nil {
			return markInvalid(err)
		}
		s.printNotices(requesttext.DescribeTimeRange(request))
		response, err := s.searchTraces(request, *limit)
		if err != nil {
			return err
		}
		if err := s.printResult(response, buildTraceTable(response.GetTraces(), request.GetSwitchId())); err != nil {
			return err
		}
		s.printNotices(explain.DescribeOmission(response.GetOmittedTraceCount()))
		if response.GetNextPageToken() != "" && s.format != formatJSON {
			s.printNotice("More traces may match: raise --limit, or add --page-token %s", response.GetNextPageToken())
		}
		return nil
	})
}

// searchTraces is listTraces, unless the vm of request is a link, or the ID of a trace and of no VM that matches.
func (s *session) searchTraces(request *pb.ListTracesRequest, limit uint32) (response *pb.ListTracesResponse, err error) {
	id, isLink := requesttext.FindTraceID(request.GetVm())
	if request.Vm = id; !isLink {
		if response, err = s.listTraces(request, limit); err != nil || len(response.GetTraces()) > 0 || id == "" {
			return response, err
		}
	}
	trace, err := s.client.GetTrace(s.ctx, id, false)
	if !isLink && (connect.CodeOf(err) == connect.CodeNotFound || trace.GetRequest().GetVm() == id) {
		return response, nil
	}
	if err == nil && !proto.Equal(request, &pb.ListTracesRequest{Vm: id, PageSize: request.GetPageSize()}) {
		s.printNotice("%s is the ID of a trace, so the other filters do not apply.", trace.GetId())
	}
	return &pb.ListTracesResponse{Traces: []*pb.Trace{trace}}, err
}

// listTraces follows page tokens until it has limit traces, or all if limit is 0.
func (s *session) listTraces(request *pb.ListTracesRequest, limit uint32) (*pb.ListTracesResponse, error) {
	response := &pb.ListTracesResponse{}
	for {
		request.PageSize = maxPageSize
		if limit > 0 {
			request.PageSize = min(maxPageSize, limit-uint32(len(response.GetTraces())))
		}
		page, err := s.client.ListTraces(s.ctx, request)
		if err != nil {
			return nil, err
		}
		response.Traces = append(response.Traces, page.GetTraces()...)
		response.OmittedTraceCount += page.GetOmittedTraceCount()
		response.NextPageToken, request.PageToken = page.GetNextPageToken(), page.GetNextPageToken()
		if page.GetNextPageToken() == "" || limit > 0 && len(response.GetTraces()) >= int(limit) {
			return response, nil
		}
	}
}

// buildTraceTable has a column of notes only if a trace has one. Each finding includes what names switchID, which may be empty.
func buildTraceTable(traces []*pb.Trace, switchID string) *table {
	result := &table{header: []string{"ID", "Submitted", "NIC", "Flow", "Outcome", "Finding"}}
	if slices.ContainsFunc(traces, func(trace *pb.Trace) bool { return trace.GetRequest().GetNote() != "" }) {
		result.header = append(result.header, "Note")
	}
	for _, trace := range traces {
		row := []string{trace.GetId(), explain.FormatTime(trace.GetSubmitTime().AsTime()), explain.FormatPort(trace),
			explain.FormatSelection(trace.GetRequest()), explain.FormatStatus(trace), explain.FormatFindingAt(trace, switchID), trace.GetRequest().GetNote()}
		result.addRow(row[:len(result.header)]...)
	}
	return result
}
