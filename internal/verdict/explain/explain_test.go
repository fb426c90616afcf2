package explain

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var update = flag.Bool("update", false, "rewrite the files in testdata")

func assertGolden(t *testing.T, name, actual string) {
	t.Helper()
	path := filepath.Join("testdata", name)
	if *update {
		if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || string(expected) != actual {
		t.Errorf("%s: error %v; actual:\n%s\nexpected:\n%s", path, err, actual, expected)
	}
}

func TestExamplesMatchGoldenFiles(t *testing.T) {
	for _, trace := range apitest.NewExamples() {
		assertGolden(t, trace.GetId()+".txt", FormatText(trace, Style{Width: 110}))
		if trace.GetId() == "branches" || trace.GetId() == "hostile" || trace.GetId() == "crossing" {
			assertGolden(t, trace.GetId()+".md", FormatMarkdown(trace))
		}
	}
}

func TestForeignTextStaysText(t *testing.T) {
	for _, trace := range apitest.NewExamples() {
		texts := []string{FormatText(trace, Style{}), FormatMarkdown(trace), FormatSummary(trace), FormatNextStep(trace), FormatFinding(trace)}
		for _, table := range BuildEvidenceTables(trace) {
			texts = append(texts, table.Rows[0]...)
		}
		for _, text := range texts {
			if index := strings.IndexFunc(text, func(character rune) bool { return character != '\n' && !unicode.IsGraphic(character) }); index >= 0 {
				t.Errorf("%s: invisible character at byte %d of %q", trace.GetId(), index, text)
			}
			if strings.Contains(text, "\n# ") {
				t.Errorf("%s: a line break was injected into %q", trace.GetId(), text)
			}
		}
	}
}

func TestEscapeMarkdown(t *testing.T) {
	for text, expected := range map[string]string{
		"acl_deny a -> b":         "acl_deny a -> b",
		"_a_ __b__ *c* ~d~ `e`":   "\\_a\\_ \\_\\_b\\_\\_ \\*c\\* \\~d\\~ \\`e\\`",
		"[a](b) <i> &lt; a|b \\":  `\[a\](b) \<i> \&lt; a\|b \\`,
		"http://a WWW.b @c #1 $x": `http\:\/\/a WWW\.b \@c \#1 \$x`,
	} {
		if actual := EscapeMarkdown(text); actual != expected {
			t.Errorf("EscapeMarkdown(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func buildTrace(result *pb.DirectionResult) *pb.Trace {
	result.Direction = pb.Direction_forward
	return &pb.Trace{Verdict: &pb.Verdict{Outcome: result.GetOutcome(), Directions: []*pb.DirectionResult{result}}}
}

func TestEveryDropReasonIsWorded(t *testing.T) {
	for number, name := range pb.DropReason_name {
		reason := pb.DropReason(number)
		if reason <= pb.DropReason_acl_deny {
			continue
		}
		site := &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: "nat-17", Drop: &pb.Drop{Reason: reason}}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_dropped, LossSites: []*pb.LossSite{site}})
		if summary, nextStep := FormatSummary(trace), FormatNextStep(trace); !strings.Contains(summary, "("+name+")") || !strings.Contains(nextStep, "nat-17") {
			t.Errorf("%s: summary %q, next step %q; expected the reason and the switch", name, summary, nextStep)
		}
	}
}

func TestInconclusiveBlamesNobody(t *testing.T) {
	for number, name := range pb.InconclusiveReason_name {
		if number == 0 {
			continue
		}
		cause := &pb.Uncertainty{Reason: pb.InconclusiveReason(number), SwitchId: "host-2", LastSeenSwitchId: "router-4", PacketCount: 3}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, Cause: cause})
		summary := FormatSummary(trace)
		if !strings.Contains(summary, name) || !strings.Contains(summary, "router-4") || strings.Contains(summary, "evidence is missing") {
			t.Errorf("%s: summary %q, expected the reason, its own wording and the last sighting", name, summary)
		}
		for _, blame := range []string{"dropped", "denied", "faulty", "lost at"} {
			if text := summary + FormatNextStep(trace); strings.Contains(text, blame) {
				t.Errorf("%s: %q contains %q", name, text, blame)
			}
		}
	}
}

func TestReceiverNICIsNamedOnlyWithItsCounter(t *testing.T) {
	for _, hasDrops := range []bool{false, true} {
		site := &pb.LossSite{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "a", SwitchId: "b", ReceiverNicDropped: hasDrops}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_dropped, LossSites: []*pb.LossSite{site}})
		if text := FormatSummary(trace) + FormatNextStep(trace); !strings.Contains(text, "between a and b") || strings.Contains(text, "NIC") != hasDrops {
			t.Errorf("receiver_nic_dropped = %t: text is %q", hasDrops, text)
		}
	}
}

func TestDropAtAnOldHostNamesTheSender(t *testing.T) {
	for _, reason := range []pb.DropReason{pb.DropReason_no_route, pb.DropReason_no_neighbor, pb.DropReason_port_down} {
		site := &pb.LossSite{Kind: pb.SiteKind_at_hop, PreviousSwitchId: "router-1", SwitchId: "old-host", Drop: &pb.Drop{Reason: reason}}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_dropped, LossSites: []*pb.LossSite{site}})
		if text := FormatSummary(trace) + FormatNextStep(trace); !strings.Contains(text, "sent there by router-1") || !strings.Contains(text, "stale location") {
			t.Errorf("%s: text is %q", reason, text)
		}
	}
}

func TestProbesAreDisclosed(t *testing.T) {
	trace := apitest.GetExample("left-cloud")
	trace.Verdict.Probe = true
	if text := FormatSummary(trace) + FormatVerdictText(trace, Style{}); !strings.Contains(text, "probes") || strings.Contains(text, "left the cloud") {
		t.Errorf("text is %q, expected probes that do not leave the cloud", text)
	}
}

func TestProgressClaimsNoLoss(t *testing.T) {
	result := &pb.DirectionResult{Direction: pb.Direction_forward, MarkedCount: 9, Nodes: []*pb.PathNode{{SwitchId: "host-1", ArrivedCount: 9}}}
	text := FormatProgressText(&pb.WatchTraceResponse{Progress: &pb.Progress{Phase: pb.Phase_marking_packets, Directions: []*pb.DirectionResult{result}}}, Style{})
	if !strings.HasPrefix(text, "PROVISIONAL") || !strings.Contains(text, "9 marked, 0 delivered so far") || strings.Contains(text, "lost") {
		t.Errorf("progress is %q", text)
	}
}

func TestNumberFormats(t *testing.T) {
	for _, test := range []struct{ actual, expected string }{
		{FormatDuration(1500 * time.Nanosecond), "1.5 µs"}, {FormatDuration(999900 * time.Nanosecond), "1 ms"},
		{FormatDuration(5 * time.Minute), "300 s"}, {FormatDuration(time.Hour), "1h0m0s"},
		{formatRate(0.009936), "1%"}, {formatRate(0.01001), "1.1%"}, {formatRate(0.95), "95%"},
		{FormatCount(1, "switch"), "1 switch"}, {FormatCount(2, "switch"), "2 switches"},
		{FormatPacketIDs(packetset.Set{0b1000_1111, 0b101}), "0-3, 7-8, 10"},
	} {
		if test.actual != test.expected {
			t.Errorf("actual %q, expected %q", test.actual, test.expected)
		}
	}
}

func TestEvidenceTables(t *testing.T) {
	newGrant := func(epoch uint64, first uint32) *pb.Grant {
		return &pb.Grant{Epoch: epoch, PacketIds: &pb.Range{First: first, Count: 50}}
	}
	actual := fmt.Sprint(BuildEvidenceTables(&pb.Trace{Evidence: &pb.Evidence{
		Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "a", Port: "vm/eth0"}},
		Grants:  []*pb.Grant{newGrant(1, 0), newGrant(1, 50), newGrant(2, 100)},
		Hops:    []*pb.HopEvidence{{SwitchId: "a"}, {SwitchId: "b", State: pb.ArmState_refused, Error: "table full"}},
		Epochs: []*pb.EpochEvidence{{
			SwitchId: "a", Epoch: 1, Confirmed: true, ArmedSince: -685e9, FirstRecordTime: new(int64), Watermark: &pb.Watermark{Time: 2e9, RecordCount: 9},
			Sequences: []*pb.Range{{Count: 6}}, Gaps: []*pb.Gap{{RecordCount: 3}},
			CounterReadings: []*pb.CounterReading{
				{Peer: "c", ReadTime: 1e9, PacketCount: 4}, {Peer: "c", Sent: true, ReadTime: 2e9, PacketCount: 5}, {Peer: "c", ReadTime: 3e9, PacketCount: 6},
			},
		}, {SwitchId: "a", Epoch: 2, IsComplete: true}},
		FormatVersion: 3, SubmitTime: 5e9, TracerOutages: []*pb.Interval{{Start: 8e9, End: 48e9}},
		Events: []*pb.Event{{Kind: pb.EventKind_leave, Link: pb.Link_geneve, Peer: "b"}, {Kind: pb.EventKind_leave, Link: pb.Link_vm_port}},
		Trails: []*pb.Trail{{PacketIds: []byte{0b110}, Steps: []*pb.Step{{MarkCheck: pb.MarkCheck_nothing_arrived}}}, {PacketIds: []byte{1}, Steps: []*pb.Step{{EventIndex: 1}}}},
	}}))
	for _, expected := range []string{
		"confirmed armed 6 passed, 9 records, 2 s after the first 3 records]", "[b  refused: table full 0 none passed ]", "01 0-99]", "02 100-149]",
		"[[a b 2 the receiver counted no packet of the flow 1-2]]", "00:00:03 UTC 40 s]",
		"none passed; every record was recovered", "[[a 0000000000000001 sent to c 5 2 s] [a 0000000000000001 arrived without a mark from c 6 3 s]]",
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("tables %s lack %q", actual, expected)
		}
	}
}

// BenchmarkAPIWording measures what every read of a trace costs a controller.
func BenchmarkBuildWording(b *testing.B) {
	for _, name := range []string{"denied", "counted", "eight-hops", "no-loss"} {
		trace := apitest.GetExample(name)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				BuildWording(trace, "")
			}
		})
	}
}
