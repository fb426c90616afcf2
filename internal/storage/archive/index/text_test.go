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

func TestSearchesOfNotesFindExactlyTheirNotes(t *testing.T) {
	notes := []string{"\u26a0\ufe0f6161", "\u2139\ufe0f6161", "16161", "to 10.0.0.7:443", "to 10.7.0.10", "110.0.0.7 10.0.0.70", "INC0012345", "112345 a12345b", "2001:db8::7", "7:db8::2001"}
	var summaries []*Summary
	for index, note := range notes {
		summaries = append(summaries, summarizeDrop(uint64(index+1), &pb.StoredTrace{Request: &pb.TraceRequest{Note: note}}, nil))
	}
	x := openIndex(t, t.TempDir())
	testrequire.NoError(t, x.Add(slices.Clone(summaries), &pb.IndexState{EndPosition: uint64(len(notes) + 1)}))
	for text, expected := range map[string][]string{
		"6161": notes[:2], notes[0]: notes[:2], "10.0.0.7": notes[3:4], "443, to": notes[3:4], "12345": notes[6:7], "0012345": notes[6:7], "inc0012345": notes[6:7],
		"2001:DB8::7": notes[8:9], "2345": nil,
	} {
		query := &Query{NoteWords: SplitWords(text), NotePhrases: ListPhrases(text)}
		testrequire.NoError(t, x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
			entries, err := view.List(t.Context(), query, len(notes))
			var actual []string
			for _, entry := range slices.Backward(entries) {
				if query.Matches(summaries[entry.Tag-1]) {
					actual = append(actual, notes[entry.Tag-1])
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%q finds %q, expected %q", text, actual, expected)
			}
			return err
		}))
	}
}

func TestSwitchFilterFindsWhomARestartHit(t *testing.T) {
	for _, direction := range []*pb.DirectionResult{
		{Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_restarted, SwitchId: "host-1"}},
		{Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_nic_not_found, SwitchId: "host-1"}},
		{Interruptions: []*pb.Interruption{{Reason: pb.InconclusiveReason_hop_restarted, SwitchId: "host-1"}}},
	} {
		encoded, err := proto.Marshal(&pb.Verdict{Directions: []*pb.DirectionResult{direction}})
		testrequire.NoError(t, err)
		outline, err := DecodeOutline(encoded)
		testrequire.NoError(t, err)
		summary := Summarize(1, nil)
		AddVerdict(summary, testStartTime, outline)
		if !(&Query{SwitchID: "host-1"}).Matches(summary) || !summary.NeedsAddedTerms() || (len(summary.Incidents) == 1) != (direction.GetCause() != nil) {
			t.Errorf("{%v} gives %+v, expected host-1, as an added term, and an incident only for a cause", direction, summary)
		}
	}
}

func TestRowsOfEarlierReleasesAreCandidatesOnlyForTheirMissingTerms(t *testing.T) {
	x := openIndex(t, t.TempDir())
	testrequire.NoError(t, x.Add([]*Summary{summarizeDrop(1, &pb.StoredTrace{Tenant: "acme"}, nil)}, &pb.IndexState{EndPosition: 2}))
	for _, test := range []struct {
		query         Query
		expectedCount int
	}{
		{Query{NoteWords: []string{"12345"}, TermPosition: 2}, 1}, {Query{SwitchID: "host-1", TermPosition: 2}, 1},
		{Query{SwitchID: "host-1", TermPosition: 1}, 0}, {Query{SwitchID: "host-1", Tenant: "other", TermPosition: 2}, 0},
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
