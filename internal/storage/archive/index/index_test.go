package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var testStartTime = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)

func drawName(random *rand.Rand, prefix string, count int) string {
	return prefix + strconv.Itoa(random.IntN(1+random.IntN(1+random.IntN(count))))
}

// generateSummaries returns skewed traces in the order of their positions, with both dense and sparse tags.
func generateSummaries(random *rand.Rand, count int) (summaries []*Summary) {
	tag, submitTime := uint64(1<<40), testStartTime
	for index := range count {
		tag, submitTime = tag+1, submitTime.Add(time.Millisecond)
		if index > count/2 && random.IntN(20) == 0 {
			tag, submitTime = tag+random.Uint64N(30000), submitTime.Add(time.Duration(random.Int64N(int64(20*time.Minute))))
		}
		summary := Summarize(tag, &pb.StoredTrace{
			Tenant: drawName(random, "tenant-", 30), Submitter: drawName(random, "user-", 3), SubmitTime: timestamppb.New(submitTime),
			Request:         &pb.TraceRequest{Vm: drawName(random, "VM-", 300), Nic: drawName(random, "eth", 2), Note: drawName(random, "Ticket #", 50)},
			IdempotencyHash: fmt.Append(nil, "key ", tag),
		})
		verdict := &pb.Verdict{Outcome: pb.Outcome(1 + random.IntN(4))}
		for range random.IntN(3) {
			direction := &pb.DirectionResult{LossSites: []*pb.LossSite{{
				Kind: pb.SiteKind(1 + random.IntN(2)), SwitchId: drawName(random, "switch-", 40), PreviousSwitchId: drawName(random, "router-", 3),
				PacketCount: random.Uint32N(300), ReceiverNicDropped: random.IntN(2) == 0,
			}}}
			if random.IntN(5) == 0 {
				direction = &pb.DirectionResult{Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: drawName(random, "switch-", 5), PacketCount: 3}}
			}
			verdict.Directions = append(verdict.Directions, direction)
		}
		AddVerdict(summary, submitTime.Add(time.Duration(random.Int64N(int64(3*time.Minute)))), verdict)
		summaries = append(summaries, summary)
	}
	slices.SortFunc(summaries, func(a, b *Summary) int { return cmp.Compare(a.VerdictTime, b.VerdictTime) })
	for position, summary := range summaries {
		summary.Position = uint64(position)
	}
	return summaries
}

func openIndex(t testing.TB, directory string) *Index {
	x, err := Open(directory, slog.New(slog.DiscardHandler))
	testrequire.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

func addSummaries(t testing.TB, x *Index, random *rand.Rand, summaries []*Summary) {
	for len(summaries) > 0 {
		batch := summaries[:1+random.IntN(min(len(summaries), 1+random.IntN(1500)))]
		testrequire.NoError(t, x.Add(batch, &pb.IndexState{EndPosition: batch[len(batch)-1].Position + 1}))
		if summaries = summaries[len(batch):]; random.IntN(3) == 0 {
			_, err := x.MergeRuns(t.Context(), 0, MaxRunRowCount, 0)
			testrequire.NoError(t, err)
		}
	}
}

func drawQuery(random *rand.Rand, summaries []*Summary) *Query {
	drawSummary := func() *Summary { return summaries[random.IntN(len(summaries))] }
	query := &Query{}
	for range random.IntN(4) {
		switch summary := drawSummary(); random.IntN(13) {
		case 0:
			query.VM = summary.VM + []string{"", "/" + summary.NIC}[random.IntN(2)]
		case 1:
			query.NIC = summary.NIC
		case 2:
			query.NoteWords = summary.NoteWords
		case 3:
			query.Tenant = summary.Tenant
		case 4:
			query.Submitter = summary.Submitter
		case 5:
			query.SwitchID = drawName(random, "switch-", 40)
		case 6:
			query.AllowedTenants = []string{summary.Tenant, drawSummary().Tenant, "absent"}[random.IntN(4):]
		case 7:
			query.Outcome = summary.Outcome
		case 8:
			for _, share := range summary.Incidents {
				query.IncidentKeys = []uint64{share.GetKey()}
			}
		case 9:
			query.Since = time.UnixMicro(summary.SubmitTime)
		case 10:
			query.Until = time.UnixMicro(summary.SubmitTime)
		case 11:
			query.VerdictSince = time.UnixMilli(summary.VerdictTime)
		case 12:
			query.BeforeTag = summary.Tag
		}
	}
	return query
}

func listEntries(summaries []*Summary) (entries []Entry) {
	for _, summary := range summaries {
		entries = append(entries, Entry{summary.Tag, summary.Position})
	}
	return entries
}

func selectMatches(summaries []*Summary, query *Query) []*Summary {
	matches := slices.DeleteFunc(slices.Clone(summaries), func(summary *Summary) bool { return !query.Matches(summary) })
	slices.SortFunc(matches, func(a, b *Summary) int { return cmp.Compare(b.Tag, a.Tag) })
	return matches
}

func formatTag(tag uint64) string { return strconv.FormatUint(tag, 10) }

// groupByScan is ListIncidents without an index.
func groupByScan(summaries []*Summary, query IncidentQuery) []*pb.Incident {
	matches := selectMatches(summaries, &Query{VerdictSince: query.Since, AllowedTenants: query.AllowedTenants})
	slices.SortStableFunc(matches, func(a, b *Summary) int { return cmp.Compare(b.VerdictTime, a.VerdictTime) })
	incidents, seenTenants := map[uint64]*pb.Incident{}, map[string]bool{}
	for _, summary := range matches {
		for _, share := range summary.Incidents {
			incident, verdictTime := incidents[share.GetKey()], timestamppb.New(time.UnixMilli(summary.VerdictTime))
			if incident == nil {
				incident = &pb.Incident{Key: FormatIncidentKey(share.GetKey()), LastTime: verdictTime, Site: proto.CloneOf(share.GetSite()), Unproven: proto.CloneOf(share.GetUnproven())}
				incidents[share.GetKey()] = incident
			}
			if incident.TraceCount++; incident.TraceCount <= 5 {
				incident.ExampleTraceIds = append(incident.ExampleTraceIds, formatTag(summary.Tag))
			}
			if incident.FirstTime = verdictTime; !seenTenants[incident.Key+summary.Tenant] {
				seenTenants[incident.Key+summary.Tenant] = true
				incident.TenantCount++
			}
			if incident.Site == nil {
				incident.Unproven.PacketCount += share.GetPacketCount()
			} else if incident.Site.PacketCount += share.GetPacketCount(); incident.Site.PreviousSwitchId != share.Site.PreviousSwitchId {
				incident.Site.PreviousSwitchId = ""
			}
			if incident.Site != nil && !share.Site.ReceiverNicDropped {
				incident.Site.ReceiverNicDropped = false
			}
		}
	}
	sorted := slices.SortedFunc(maps.Values(incidents), func(a, b *pb.Incident) int {
		return cmp.Or(cmp.Compare(b.TraceCount, a.TraceCount), b.LastTime.AsTime().Compare(a.LastTime.AsTime()), cmp.Compare(a.Key, b.Key))
	})
	return sorted[:min(len(sorted), query.Limit)]
}

// checkReads compares the reads of x, which has the traces before indexedCount, with scans of all unexpired ones.
func checkReads(t *testing.T, x *Index, random *rand.Rand, head *pb.ArchiveHead, summaries []*Summary, indexedCount int) {
	indexed := summaries[head.GetStartPosition():indexedCount]
	testrequire.NoError(t, x.Read(head, 0, func(view *View) error {
		for range 100 {
			query, limit := drawQuery(random, summaries), []int{1, 50, 5000}[random.IntN(3)]
			actual, err := view.List(t.Context(), query, limit)
			expected := selectMatches(indexed, query)
			if expected = expected[:min(limit, len(expected))]; err != nil || !slices.Equal(actual, listEntries(expected)) {
				t.Fatalf("%+v lists %d traces with error %v, expected %d", query, len(actual), err, len(expected))
			}
			summary := summaries[random.IntN(len(summaries))]
			for _, found := range []*Entry{view.FindIdempotencyKey(summary.IdempotencyHash), view.FindTag(summary.Tag)} {
				if slices.Contains(indexed, summary) != (found != nil) || found != nil && *found != (Entry{summary.Tag, summary.Position}) {
					t.Fatalf("the key or the tag of position %d finds %v", summary.Position, found)
				}
			}
		}
		for range 12 {
			query := IncidentQuery{
				Since: time.UnixMilli(summaries[random.IntN(len(summaries))].VerdictTime), Limit: []int{3, 1000}[random.IntN(2)], FormatID: formatTag,
				AllowedTenants: [][]string{nil, nil, {"tenant-0", "tenant-7", "tenant-0"}}[random.IntN(3)],
				Unarchived:     summaries[indexedCount-100:], RemovedPosition: uint64(indexedCount - 100),
			}
			actual, err := view.ListIncidents(t.Context(), query)
			testrequire.NoError(t, err)
			query.Since = time.UnixMilli(max(query.Since.UnixMilli(), head.GetExpiredTime()+1))
			if expected := groupByScan(summaries, query); !slices.EqualFunc(actual, expected, func(a, b *pb.Incident) bool { return proto.Equal(a, b) }) {
				t.Fatalf("incidents since %s of %v = %v, expected %v", query.Since, query.AllowedTenants, actual[:min(3, len(actual))], expected[:min(3, len(expected))])
			}
		}
		return nil
	}))
}

func TestReadsEqualScans(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			summaries, x := generateSummaries(random, 20000), openIndex(t, directory)
			addSummaries(t, x, random, summaries[:19000])
			checkReads(t, x, random, &pb.ArchiveHead{}, summaries, 19000)
			x.Close()
			x = openIndex(t, directory)
			head := &pb.ArchiveHead{StartPosition: 13000, ExpiredTime: summaries[12999].VerdictTime}
			checkReads(t, x, random, head, summaries, 19000)
			testrequire.NoError(t, x.RemoveExpired(head))
			checkReads(t, x, random, head, summaries, 19000)

			testrequire.NoError(t, x.RemoveExpired(&pb.ArchiveHead{StartPosition: 19000}))
			if paths, _ := filepath.Glob(filepath.Join(directory, "*.run")); len(paths) > 0 {
				t.Errorf("files %v remain after every trace has expired", paths)
			}
		})
	}
}

// The index is large enough for several shards of incidents, and is merged while traces are added.
func TestConcurrentMergesKeepFewRuns(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 0))
	summaries, x := generateSummaries(random, 2*shardRecordCount), openIndex(t, t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	var merger sync.WaitGroup
	merger.Go(func() {
		for contexttime.Sleep(ctx, time.Millisecond) {
			if _, err := x.MergeRuns(ctx, 0, MaxRunRowCount, 0); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	addSummaries(t, x, random, summaries)
	cancel()
	merger.Wait()
	for hasMerged, err := true, error(nil); hasMerged; testrequire.NoError(t, err) {
		hasMerged, err = x.MergeRuns(t.Context(), 0, MaxRunRowCount, 0)
	}
	if paths, _ := filepath.Glob(filepath.Join(x.directory, "*.run")); len(paths) != len(x.runs) || len(paths) > 25 {
		t.Errorf("the index has %d runs and %d files, expected the same number of at most 25", len(x.runs), len(paths))
	}
	query := IncidentQuery{Since: time.UnixMilli(summaries[100].VerdictTime), Limit: 200, FormatID: formatTag}
	testrequire.NoError(t, x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
		actual, err := view.ListIncidents(t.Context(), query)
		if expected := groupByScan(summaries, query); !slices.EqualFunc(actual, expected, func(a, b *pb.Incident) bool { return proto.Equal(a, b) }) {
			t.Errorf("%d incidents differ from the %d of a scan", len(actual), len(expected))
		}
		return err
	}))
}

// Each page of a run is damaged in turn. A read or a merge either fails, or gives the answer of the intact index.
func TestCorruptFilesAreNeverTakenForAnAnswer(t *testing.T) {
	t.Parallel()
	summaries, directory := generateSummaries(rand.New(rand.NewPCG(1, 0)), 400), t.TempDir()
	x := openIndex(t, directory)
	for batch := range slices.Chunk(summaries, 100) {
		testrequire.NoError(t, x.Add(batch, &pb.IndexState{}))
	}
	readAll := func(x *Index) (answers string, err error) {
		err = x.Read(&pb.ArchiveHead{}, 0, func(view *View) error {
			random := rand.New(rand.NewPCG(1, 0))
			for _, summary := range summaries[100:200] {
				entries, _ := view.List(t.Context(), drawQuery(random, summaries), 400) // It fails only when the context ends.
				answers += fmt.Sprint(len(entries), view.FindTag(summary.Tag), view.FindIdempotencyKey(summary.IdempotencyHash))
			}
			incidents, err := view.ListIncidents(t.Context(), IncidentQuery{Limit: 20, FormatID: formatTag})
			answers += fmt.Sprint(incidents)
			return err
		})
		return answers, err
	}
	expected, err := readAll(x)
	testrequire.NoError(t, err)
	path := x.runs[1].file.Name()
	intact, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	for offset := 7; offset < len(intact); offset += pageBytes {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		testrequire.NoError(t, os.WriteFile(path, damaged, 0o600))
		x := openIndex(t, directory)
		if actual, err := readAll(x); err == nil && actual != expected || err != nil && (!errors.Is(err, ErrStale) || x.CheckIntact() == nil) {
			t.Fatalf("offset %d: error = %v, expected ErrStale or the answers of the intact index", offset, err)
		}
		// A merge derives the groups and the counts anew, and reads all other sections.
		copied := filepath.Join(t.TempDir(), "index")
		testrequire.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
		x = openIndex(t, copied)
		if _, err := x.MergeRuns(t.Context(), 0, MaxRunRowCount, 0); err == nil {
			if actual, err := readAll(x); err != nil || actual != expected {
				t.Fatalf("offset %d: a merge has succeeded, and changed an answer or gives error %v", offset, err)
			}
		} else if x.CheckIntact() == nil {
			t.Fatalf("offset %d: the index counts as intact after error %v", offset, err)
		}
	}
}

func FuzzDecodeOutline(f *testing.F) {
	direction := &pb.DirectionResult{
		Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_stalled, SwitchId: "a"}, Nodes: []*pb.PathNode{{SwitchId: "b"}}, MarkedCount: 3,
		LossSites: []*pb.LossSite{{SwitchId: "c", PacketCount: 2}}, Uncertainties: []*pb.Uncertainty{{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "d"}},
	}
	encoded, err := proto.Marshal(&pb.Verdict{Outcome: pb.Outcome_dropped, Directions: []*pb.DirectionResult{direction, {}, direction}})
	testrequire.NoError(f, err)
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		outline, err := DecodeOutline(encoded)
		var verdict pb.Verdict
		if proto.Unmarshal(encoded, &verdict) != nil {
			return
		}
		var actual, expected Summary
		AddVerdict(&actual, testStartTime, outline)
		AddVerdict(&expected, testStartTime, &verdict)
		if err != nil || actual.Outcome != expected.Outcome || !slices.Equal(actual.SwitchIDs, expected.SwitchIDs) ||
			!slices.EqualFunc(actual.Incidents, expected.Incidents, func(a, b *pb.IncidentShare) bool { return proto.Equal(a, b) }) {
			t.Errorf("summary = %v with error %v, expected %v", &actual, err, &expected)
		}
	})
}

func TestAddVerdict(t *testing.T) {
	newLink := func(sender string, hasDropped bool) *pb.LossSite {
		return &pb.LossSite{Kind: pb.SiteKind_before_hop, SwitchId: "gateway", PreviousSwitchId: sender, ReceiverNicDropped: hasDropped, PacketCount: 2}
	}
	newCause := func(reason pb.InconclusiveReason) *pb.DirectionResult {
		return &pb.DirectionResult{Cause: &pb.Uncertainty{Reason: reason, SwitchId: "b", LastSeenSwitchId: "a"}}
	}
	for name, test := range map[string]struct {
		direction             *pb.DirectionResult
		expectedSwitchIDs     []string
		expectedIncidentCount int
	}{
		"two links":      {&pb.DirectionResult{LossSites: []*pb.LossSite{newLink("a", false), newLink("b", false)}}, []string{"a", "b", "gateway"}, 2},
		"overloaded NIC": {&pb.DirectionResult{LossSites: []*pb.LossSite{newLink("a", true), newLink("b", true)}}, []string{"a", "b", "gateway"}, 1},
		"hop":            {&pb.DirectionResult{LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "b", PreviousSwitchId: "a"}}}, []string{"b"}, 1},
		"unreachable":    {newCause(pb.InconclusiveReason_hop_unreachable), []string{"b"}, 1},
		"stalled":        {newCause(pb.InconclusiveReason_hop_stalled), []string{"b"}, 1},
		"unsampled loss": {newCause(pb.InconclusiveReason_unsampled_loss), []string{"a", "b"}, 1},
		"restarted":      {newCause(pb.InconclusiveReason_hop_restarted), []string{"b"}, 1},
		"cancelled":      {newCause(pb.InconclusiveReason_cancelled), nil, 0},
	} {
		summary := &Summary{}
		AddVerdict(summary, testStartTime, &pb.Verdict{Directions: []*pb.DirectionResult{test.direction, test.direction}})
		if !slices.Equal(summary.SwitchIDs, test.expectedSwitchIDs) || len(summary.Incidents) != test.expectedIncidentCount {
			t.Errorf("%s: summary = %v, expected switches %v and %d incidents", name, summary, test.expectedSwitchIDs, test.expectedIncidentCount)
		}
	}
}

func TestUnprovenPacketsCountOnceWhateverTheOutcome(t *testing.T) {
	group := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "router-2", PacketCount: 9}
	summary := &Summary{}
	AddVerdict(summary, testStartTime, &pb.Verdict{Outcome: pb.Outcome_dropped, Directions: []*pb.DirectionResult{
		{Uncertainties: []*pb.Uncertainty{group}}, {Cause: group, Uncertainties: []*pb.Uncertainty{group}},
	}})
	if shares := summary.Incidents; len(shares) != 1 || shares[0].GetPacketCount() != 18 || !slices.Equal(summary.SwitchIDs, []string{"router-2"}) {
		t.Errorf("summary = %v, expected one share of 18 packets at router-2", summary)
	}
}

func TestSplitWords(t *testing.T) {
	for text, expected := range map[string][]string{
		"INC-1234, inc again": {"1234", "again", "inc"}, "ΟΔΟΣ οδος": {"οδοσ"}, "障害 A": {"a", "障害"}, " #- ": nil,
	} {
		if actual := SplitWords(text); !slices.Equal(actual, expected) {
			t.Errorf("SplitWords(%q) = %q, expected %q", text, actual, expected)
		}
	}
}
