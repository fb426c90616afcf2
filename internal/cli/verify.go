package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/input/rowfile"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	"github.com/curiocloud/hoptrace/internal/version"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxExportBytes holds the evidence of a million records, the most that a trace keeps, as indented JSON.
const maxExportBytes = 512 << 20

type verificationJSON struct {
	ID       string `json:"id"`
	Verified bool   `json:"verified"`
	Summary  string `json:"summary,omitempty"`
	Error    string `json:"error,omitempty"`
	// UnrecordedPremises are those that the evidence of an earlier release has no data on.
	UnrecordedPremises []proof.PremiseName `json:"unrecorded_premises,omitempty"`
	// UncomparedWordingRelease is set if another version has stored the wording of the export.
	UncomparedWordingRelease *string `json:"uncompared_wording_release,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	return withPrinter(&cobra.Command{
		Use:   "verify FILE",
		Short: "Recompute an exported verdict from its evidence, offline",
		Long: "Verify reads a trace exported with 'hoptrace get ID -o json' from FILE (- reads standard input).\n" +
			"It exits with 0 if the evidence gives exactly the stated verdict, and with 6 if it does not.",
		Args: cobra.ExactArgs(1),
	}, func(output *printer, arguments []string) error {
		file, err := output.openInput(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		trace, err := readExport(file)
		if err != nil {
			return markInvalid(fmt.Errorf("%s: %w", arguments[0], err))
		}
		// The wording is not signed, so only that which this program derives is printed.
		storedWording := trace.GetWording()
		trace.Wording = nil
		result := verificationJSON{ID: trace.GetId(), Verified: true, Summary: explain.FormatSummary(trace)}
		line := "VERIFIED: the evidence of trace " + result.ID + " gives its verdict. " + result.Summary
		var exit error
		unrecorded, err := verdict.VerifyPremises(trace.GetVerdict(), trace.GetEvidence())
		if result.UnrecordedPremises = unrecorded; len(unrecorded) > 0 {
			line += fmt.Sprintf(" Its evidence has version %d, which does not record the premises %s.", trace.GetEvidence().GetFormatVersion(), unrecorded)
		} else if formatVersion := trace.GetEvidence().GetFormatVersion(); !fact.IsCurrentFormat(formatVersion) {
			line += fmt.Sprintf(" Its evidence has version %d, so it was checked by the weaker rules of an earlier release.", formatVersion)
		}
		if err == nil {
			err = checkExport(trace)
		}
		if release := storedWording.GetRelease(); storedWording != nil && release != version.Get() {
			result.UncomparedWordingRelease = &release
			line += fmt.Sprintf(" The wording in the file is that of version %q, and was not compared.", release)
		} else if err == nil {
			err = checkWording(trace, storedWording)
		}
		if err != nil {
			result = verificationJSON{ID: trace.GetId(), Error: err.Error()}
			line, exit = "REJECTED: trace "+result.ID+": "+result.Error, &exitError{code: exitUnsupported}
		}
		encoded, err := json.Marshal(result)
		if err != nil {
			return err
		}
		if err := output.printLine(line, encoded); err != nil {
			return err
		}
		return exit
	})
}

// readExport accepts a Trace, or the API's GetTraceResponse, in JSON.
func readExport(input io.Reader) (*pb.Trace, error) {
	encoded, err := io.ReadAll(io.LimitReader(rowfile.DecodeText(input), maxExportBytes+1))
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxExportBytes {
		return nil, fmt.Errorf("the file has more than %d bytes, expected one exported trace", maxExportBytes)
	}
	response := &pb.GetTraceResponse{}
	if protojson.Unmarshal(encoded, response) != nil {
		response.Trace = &pb.Trace{}
		if err := protojson.Unmarshal(encoded, response.Trace); err != nil {
			return nil, fmt.Errorf("expected the output of 'hoptrace get ID -o json': %w", err)
		}
	}
	switch trace := response.GetTrace(); {
	case trace.GetVerdict() == nil:
		return nil, errors.New("the trace has no verdict: export it after it has ended")
	case trace.GetIsRedacted():
		return nil, errors.New("the trace is redacted, because it may have another tenant's details: export it with a token that is not limited to tenants")
	case trace.GetEvidence() == nil:
		return nil, errors.New("the trace has no evidence: export it with 'hoptrace get ID -o json'; near its quota, a store of release 0.2.0 or earlier kept no evidence over 512 KiB")
	default:
		return trace, nil
	}
}

// checkExport checks that the evidence, which is well formed, belongs to the request.
func checkExport(trace *pb.Trace) error {
	request, evidence := trace.GetRequest(), trace.GetEvidence()
	origin := evidence.GetOrigins()[0]
	namedTag, isID := traceid.Parse(trace.GetId())
	switch {
	case evidence.GetEndCause() == pb.EndCause_end_cause_unspecified:
		return errors.New("the evidence has no end_cause, so it is provisional")
	case evidence.GetTag() != trace.GetTag():
		return fmt.Errorf("the evidence has tag %d, but the trace has tag %d", evidence.GetTag(), trace.GetTag())
	case namedTag != mark.Tag(trace.GetTag()) && (isID || fact.StableExports.AppliesTo(evidence.GetFormatVersion())):
		return fmt.Errorf("id is %q, but tag %d is that of trace %s", trace.GetId(), trace.GetTag(), traceid.Format(mark.Tag(trace.GetTag())))
	case explain.FormatFilter(origin.GetFilter()) != explain.FormatFilter(request.GetFilter()):
		return fmt.Errorf("the evidence has the filter %q, but the request has %q", explain.FormatFilter(origin.GetFilter()), explain.FormatFilter(request.GetFilter()))
	case evidence.GetPacketCap() != request.GetPacketCap():
		return fmt.Errorf("the evidence has packet_cap %d, but the request has %d", evidence.GetPacketCap(), request.GetPacketCap())
	case evidence.GetProbe() != request.GetProbe():
		return fmt.Errorf("the evidence has probe %t, but the request has %t", evidence.GetProbe(), request.GetProbe())
	case !trace.GetInbound() && origin.GetPort() != request.GetVm()+"/"+request.GetNic():
		return fmt.Errorf("the evidence starts at port %q, but the request names %q", origin.GetPort(), explain.FormatPort(trace))
	case !isSameFlow(origin.GetSelector(), request.GetFlow(), trace.GetInbound()):
		return fmt.Errorf("the evidence is of the flow %s, but the request names %s", explain.FormatFlow(origin.GetSelector()), explain.FormatSelection(request))
	}
	return nil
}

// checkWording compares the exported texts with those that this program derives. trace.Wording must be nil; stored is its exported value.
func checkWording(trace *pb.Trace, stored *pb.Wording) error {
	switch {
	case !fact.StableExports.AppliesTo(trace.GetEvidence().GetFormatVersion()):
		// An earlier release may have worded the export. The command prints its own wording.
	case trace.GetSummary() != "" && trace.GetSummary() != explain.FormatSummary(trace):
		return fmt.Errorf("summary is %q, but this version words the verdict as %q", trace.GetSummary(), explain.FormatSummary(trace))
	case trace.GetNextStep() != "" && trace.GetNextStep() != explain.FormatNextStep(trace):
		return fmt.Errorf("next_step is %q, but this version words it as %q", trace.GetNextStep(), explain.FormatNextStep(trace))
	case stored.GetHeadline() != "" && stored.GetHeadline() != explain.FormatHeadline(trace):
		return fmt.Errorf("wording.headline is %q, but this version words it as %q", stored.GetHeadline(), explain.FormatHeadline(trace))
	case stored.GetFormNextStep() != "" && stored.GetFormNextStep() != explain.FormatNextStepWith(trace, explain.FormLabels):
		return fmt.Errorf("wording.form_next_step is %q, but this version words it as %q", stored.GetFormNextStep(), explain.FormatNextStepWith(trace, explain.FormLabels))
	case trace.GetLead() != nil && !proto.Equal(trace.GetLead(), explain.FormatLead(trace)):
		return fmt.Errorf("lead is {%v}, but this version words it as {%v}", trace.GetLead(), explain.FormatLead(trace))
	case stored.GetSummary()+stored.GetNextStep() != "" || stored.GetLead() != nil:
		return errors.New("wording has a lead, a summary or a next_step, which an export has only beside it")
	}
	return nil
}

// isSameFlow ignores the address at the traced NIC: the controller replaces it by a private or a public one of that NIC.
func isSameFlow(marked, requested *pb.Flow, isInbound bool) bool {
	if requested == nil {
		selector, err := flow.SelectorFromProto(marked)
		return err == nil && selector.OmitsLinkTraffic() && selector.SourcePort == 0 && selector.DestinationPort == 0
	}
	expected := &pb.Flow{}
	if proto.Merge(expected, requested); isInbound {
		expected.DestinationAddress = marked.GetDestinationAddress()
	} else {
		expected.SourceAddress = marked.GetSourceAddress()
	}
	return proto.Equal(marked, expected)
}
