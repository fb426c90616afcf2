package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	defaultPageSize = 50
	maxPageSize     = 1000
)

// ListTraces returns the newest traces that match every filter.
func (c *Controller) ListTraces(ctx context.Context, request *connect.Request[pb.ListTracesRequest]) (*connect.Response[pb.ListTracesResponse], error) {
	if err := c.requireAuditedRole(ctx, auth.RoleViewer, "the list of traces"); err != nil {
		return nil, err
	}
	query, err := parseQuery(request.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if query.IncidentKeys, err = c.resolveIncidentKey(ctx, request.Msg.GetIncidentKey()); err != nil {
		return nil, err
	}
	caller, _ := auth.FromContext(ctx)
	query.AllowedTenants = caller.Tenants
	if query.SwitchID != "" {
		for _, waited := range c.listWaitedSwitches(ctx) {
			for index := 0; strings.EqualFold(waited.ID, query.SwitchID) && index < len(waited.Traces); index++ {
				query.WaitingTags = append(query.WaitingTags, waited.Traces[index].Tag)
			}
		}
	}
	storeContext, finish, err := c.reads.startRead(ctx, storeTimeout)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	defer finish()
	traces, next, err := c.archive.ListTraces(storeContext, query)
	omittedCount, err := getOmittedCount(caller, err)
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	for _, trace := range traces {
		explainTrace(trace)
	}
	if err := c.redactTraces(ctx, traces); err != nil {
		return nil, err
	}
	isGuessed, err := c.isGuessedKey(storeContext, query, traces, request.Msg.GetIncidentKey())
	if err != nil {
		return nil, c.convertError(ctx, err)
	}
	if isGuessed {
		traces, next = nil, 0
	}
	c.auditList(ctx, traces)
	c.addNotices(traces...)
	return connect.NewResponse(&pb.ListTracesResponse{Traces: traces, NextPageToken: traceid.Format(next), OmittedTraceCount: omittedCount}), nil
}

// getOmittedCount converts an *archive.IncompleteError to its count, and returns any other error.
func getOmittedCount(caller auth.Identity, err error) (uint64, error) {
	incomplete, isIncomplete := errors.AsType[*archive.IncompleteError](err)
	if !isIncomplete {
		return 0, err
	}
	return discloseOmittedCount(caller, incomplete.OmittedCount), nil
}

// discloseOmittedCount takes a count of the traces of all tenants. A limited caller learns only whether that is 0.
func discloseOmittedCount(caller auth.Identity, omittedCount uint64) uint64 {
	if caller.Tenants != nil && omittedCount > 0 {
		return explain.UndisclosedOmissionCount
	}
	return omittedCount
}

func parseQuery(request *pb.ListTracesRequest) (archive.Query, error) {
	if err := errors.Join(
		validateText("vm", request.GetVm(), maxNoteBytes), validateOptionalName("nic", request.GetNic()), validateOptionalName("tenant", request.GetTenant()),
		validateText("submitter", request.GetSubmitter(), maxNoteBytes), validateOptionalName("switch_id", request.GetSwitchId()),
		validateText("note", request.GetNote(), maxNoteBytes),
	); err != nil {
		return archive.Query{}, err
	}
	query := archive.Query{Limit: getPageSize(request.GetPageSize()), Query: index.Query{
		VM: index.FoldCase(request.GetVm()), NIC: index.FoldCase(request.GetNic()), NoteWords: index.SplitWords(request.GetNote()),
		NotePhrases: index.ListPhrases(request.GetNote()), OtherSubmitters: auth.ListOIDCNames(request.GetSubmitter()),
		Tenant: request.GetTenant(), Submitter: request.GetSubmitter(), SwitchID: request.GetSwitchId(),
		Outcome: request.GetOutcome(), RunningOnly: request.GetRunningOnly(),
	}}
	if _, known := pb.Outcome_name[int32(query.Outcome)]; !known {
		return query, fmt.Errorf("outcome is %d, expected denied, dropped, no_loss or inconclusive", query.Outcome)
	}
	if strings.TrimSpace(request.GetNote()) != "" && len(query.NoteWords) == 0 {
		return query, fmt.Errorf("note is %.40q, expected a word of letters or digits", request.GetNote())
	}
	if token := request.GetPageToken(); token != "" {
		tag, valid := traceid.Parse(token)
		if query.BeforeTag = uint64(tag); !valid {
			return query, fmt.Errorf("page_token is %.40q, expected the next_page_token of an earlier reply", token)
		}
	}
	return query, errors.Join(parseTime("since", request.GetSince(), &query.Since), parseTime("until", request.GetUntil(), &query.Until),
		parseTime("verdict_since", request.GetVerdictSince(), &query.VerdictSince))
}

// parseTime leaves result unchanged if the field is absent.
func parseTime(field string, value *timestamppb.Timestamp, result *time.Time) error {
	if value == nil {
		return nil
	}
	if !value.IsValid() {
		return fmt.Errorf("%s has %d seconds and %d nanoseconds, expected a time", field, value.GetSeconds(), value.GetNanos())
	}
	*result = value.AsTime()
	return nil
}

func getPageSize(requested uint32) int {
	return int(min(cmp.Or(requested, defaultPageSize), maxPageSize))
}
