package index

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func summarizeDrop(tag uint64, trace *pb.StoredTrace, drop *pb.Drop) *Summary {
	summary := Summarize(tag, trace)
	AddVerdict(summary, testStartTime, &pb.Verdict{Directions: []*pb.DirectionResult{{
		LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "ToR-2", PacketCount: 1, Drop: drop}},
	}}})
	summary.Position = tag
	return summary
}

func TestNamesAndNotesMatchAsPeopleTypeThem(t *testing.T) {
	x := openIndex(t, t.TempDir())
	summary := summarizeDrop(1, &pb.StoredTrace{Tenant: "AcmeCorp", Submitter: "Alice", Request: &pb.TraceRequest{Note: "京都 東口 大阪駅前 Cafe\u0301"}}, nil)
	testrequire.NoError(t, x.Add([]*Summary{summary}, &pb.IndexState{EndPosition: 2}))
	for index, test := range []struct {
		query   Query
		matches bool
	}{
		{Query{Tenant: "acmecorp"}, true}, {Query{Submitter: "aLICE"}, true}, {Query{SwitchID: "Tor-2"}, true}, {Query{AllowedTenants: []string{"acmecorp"}}, false},
		{Query{NoteWords: SplitWords("CAFÉ")}, true}, {Query{NoteWords: SplitWords("阪駅 京都")}, true}, {Query{NoteWords: SplitWords("東京")}, false},
	} {
		testrequire.NoError(t, x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
			entries, err := view.List(t.Context(), &test.query, 10)
			if matches := test.query.Matches(summary); matches != test.matches || matches && len(entries) != 1 {
				t.Errorf("query %d: Matches = %t with %d candidates, expected %t", index, matches, len(entries), test.matches)
			}
			return err
		}))
	}
}

// A run of release 0.2.0 has only the term of the stored spelling.
func TestCommonSpellingsAreFoundWithoutFoldedTerms(t *testing.T) {
	for _, stored := range []string{"acme", "Acme", "ACME", "aCme"} {
		if !slices.Contains((&Query{Tenant: "aCme"}).listClauses()[0], hashFields(tenantTerm, stored)) {
			t.Errorf("the tenant aCme does not find %q", stored)
		}
	}
}

func TestIncidentStatesOnlyWhatAllItsTracesShare(t *testing.T) {
	const full, tooLarge, denied = pb.DropReason_queue_full, pb.DropReason_mtu_exceeded, pb.DropReason_acl_deny
	for _, test := range []struct{ first, second, expected *pb.Drop }{
		{&pb.Drop{Reason: full, Queue: pb.Queue_vm_nic}, &pb.Drop{Reason: full, Queue: pb.Queue_transmit}, &pb.Drop{Reason: full}},
		{&pb.Drop{Reason: tooLarge, Mtu: 1400}, &pb.Drop{Reason: tooLarge, Mtu: 1500}, &pb.Drop{Reason: tooLarge}},
		{&pb.Drop{Reason: tooLarge, Mtu: 1400}, &pb.Drop{Reason: tooLarge, Mtu: 1400}, &pb.Drop{Reason: tooLarge, Mtu: 1400}},
		{&pb.Drop{Reason: denied, RuleId: "7", RuleText: "a"}, &pb.Drop{Reason: denied, RuleId: "7", RuleText: "b"}, &pb.Drop{Reason: denied, RuleId: "7"}},
		{
			&pb.Drop{Reason: denied, RuleId: "7", RuleName: "a", AllowGroups: "a"}, &pb.Drop{Reason: denied, RuleId: "7", RuleName: "b", AllowGroups: "b", IsDefaultDeny: true},
			&pb.Drop{Reason: denied, RuleId: "7", IsDefaultDeny: true},
		},
		{&pb.Drop{Reason: denied, IsRuleUnknown: true}, &pb.Drop{Reason: denied}, &pb.Drop{Reason: denied, IsRuleUnknown: true}},
	} {
		summaries := []*Summary{summarizeDrop(1, nil, test.first), summarizeDrop(2, nil, test.second)}
		for indexedCount := range len(summaries) + 1 {
			x := openIndex(t, t.TempDir())
			testrequire.NoError(t, x.Add(summaries[:indexedCount], &pb.IndexState{EndPosition: 3}))
			testrequire.NoError(t, x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
				incidents, err := view.ListIncidents(t.Context(), IncidentQuery{Limit: 10, Unarchived: summaries[indexedCount:], FormatID: formatTag})
				if len(incidents) != 1 || incidents[0].GetTraceCount() != 2 || !proto.Equal(incidents[0].GetSite().GetDrop(), test.expected) {
					t.Errorf("%d indexed: incidents = %v, expected one of 2 traces with {%v}", indexedCount, incidents, test.expected)
				}
				return err
			}))
		}
	}
}

func TestMixedCaseNameIsFoundInARunWithoutFoldedTerms(t *testing.T) {
	x := openIndex(t, t.TempDir())
	content, err := buildRunContent([]*Summary{summarizeDrop(1, &pb.StoredTrace{Tenant: "AcmeCorp"}, nil)})
	testrequire.NoError(t, err)
	content.terms = encodePostings([]posting{{hashFields(tenantTerm, "AcmeCorp"), 0}}, 1)
	written, err := writeRun(x.directory, content)
	testrequire.NoError(t, err)
	testrequire.NoError(t, x.replaceRuns(0, 0, written, &pb.IndexState{EndPosition: 2}))
	for _, test := range []struct {
		query         Query
		expectedCount int
	}{
		{Query{Tenant: "AcmeCorp", FoldedPosition: 2}, 1}, {Query{Tenant: "acmecorp", FoldedPosition: 2}, 1}, {Query{Tenant: "other", FoldedPosition: 1}, 0},
		{Query{Tenant: "acmecorp", AllowedTenants: []string{"other"}, FoldedPosition: 2}, 0},
	} {
		testrequire.NoError(t, x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
			entries, err := view.List(t.Context(), &test.query, 10)
			if len(entries) != test.expectedCount {
				t.Errorf("%+v finds %d traces, expected %d", test.query, len(entries), test.expectedCount)
			}
			return err
		}))
	}
}
