package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/version"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// loadExport builds a trace around evidence that a lab cluster recorded for a denial at host-3.
func loadExport(t *testing.T) *pb.Trace {
	evidence := &pb.Evidence{}
	encoded, err := os.ReadFile(filepath.Join("testdata", "denied-evidence.json"))
	if err == nil {
		err = protojson.Unmarshal(encoded, evidence)
	}
	if err != nil {
		t.Fatal(err)
	}
	evidence.FormatVersion = fact.FormatVersion
	trace := &pb.Trace{
		Id: traceid.Format(mark.Tag(evidence.GetTag())), Tag: evidence.GetTag(), Evidence: evidence, Verdict: proto.CloneOf(verdict.Decide(evidence)),
		Request: &pb.TraceRequest{Vm: "vm-3", Nic: "eth0", PacketCap: 300, Flow: proto.CloneOf(evidence.GetOrigins()[0].GetSelector())},
	}
	trace.Wording = explain.BuildWording(trace, version.Get())
	explain.SetWording(trace)
	return trace
}

func TestVerifyAcceptsExports(t *testing.T) {
	trace := loadExport(t)
	export := explain.JSONOptions.Format(trace)
	for _, text := range []string{export, encodeUTF16(strings.ReplaceAll(export, "\n", "\r\n")), protojson.Format(&pb.GetTraceResponse{Trace: trace})} {
		runWithInput(t.Context(), text, "verify", "-").assert(t, exitSuccess, "VERIFIED", "denied at host-3: rule 120")
	}
	runWithInput(t.Context(), export, "verify", "-", "-o", "json").assert(t, exitSuccess, `"verified": true`)
}

func TestVerifyPrintsItsOwnWordingForAnExportOfAnotherVersion(t *testing.T) {
	trace := loadExport(t)
	trace.Wording.Release, trace.Summary = "9.9.9", "Other words."
	runWithInput(t.Context(), protojson.Format(trace), "verify", "-").assert(t, exitSuccess, "denied at host-3: rule 120", `version "9.9.9", and was not compared`)
}

func TestVerifyRejectsAlteredExports(t *testing.T) {
	for expectedMessage, alter := range map[string]func(*pb.Trace){
		`"router-2", acl_deny`: func(trace *pb.Trace) { trace.Verdict.Directions[0].LossSites[0].SwitchId = "router-2" },
		"details differ":       func(trace *pb.Trace) { trace.Verdict.Directions[0].LossSites[0].Drop.RuleId = "121" },
		"gives inconclusive": func(trace *pb.Trace) {
			for _, epoch := range trace.Evidence.Epochs {
				epoch.Watermark = nil
			}
		},
		"format_version": func(trace *pb.Trace) { trace.Evidence.FormatVersion = fact.FormatVersion + 1 },
		"provisional":    func(trace *pb.Trace) { trace.Evidence.EndCause = 0; trace.Verdict = verdict.Decide(trace.Evidence) },
		"has tag":        func(trace *pb.Trace) { trace.Tag++ },
		`id is "7"`:      func(trace *pb.Trace) { trace.Id = "7" },
		"has the filter": func(trace *pb.Trace) { trace.Request.Filter = &pb.PacketFilter{MinSize: 1400} },
		"10.8.8.8":       func(trace *pb.Trace) { trace.Inbound, trace.Request.Flow.SourceAddress = true, "10.8.8.8" },
		"packet_cap":     func(trace *pb.Trace) { trace.Request.PacketCap = 10 },
		"has probe":      func(trace *pb.Trace) { trace.Request.Probe = true },
		"vm-9/eth0":      func(trace *pb.Trace) { trace.Request.Vm = "vm-9" },
		"10.9.9.9":       func(trace *pb.Trace) { trace.Request.Flow.DestinationAddress = "10.9.9.9" },
		"summary is":     func(trace *pb.Trace) { trace.Summary = "No loss." },
		"next_step is":   func(trace *pb.Trace) { trace.NextStep = "Replace router-2." },
		"lead is":        func(trace *pb.Trace) { trace.Lead.Where = "At router-2." },
		"headline is":    func(trace *pb.Trace) { trace.Wording.Headline = "No loss." },
		"form_next_step": func(trace *pb.Trace) { trace.Wording.FormNextStep = "Replace router-2." },
		"only beside it": func(trace *pb.Trace) { trace.Wording.Summary = "No loss." },
	} {
		trace := loadExport(t)
		alter(trace)
		runWithInput(t.Context(), protojson.Format(trace), "verify", "-").assert(t, exitUnsupported, "REJECTED", expectedMessage)
	}
}

func TestVerifyRefusesOtherFiles(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"": "expected the output of", `{"traces": []}`: "unknown field", `{"id": "t"}`: "no verdict", `{"verdict": {}}`: "no evidence",
	} {
		runWithInput(t.Context(), text, "verify", "-").assert(t, exitInvalidInput, expectedMessage)
	}
	run(t, "verify", filepath.Join(t.TempDir(), "absent.json")).assert(t, exitInvalidInput, "absent.json")
}
