package explain

import (
	"bytes"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Release 0.3.0 made the exports on a Linux host. Each has a next step that a verdict of format 5 words differently.
func TestExportOfFormat4KeepsItsVerdictAndItsWording(t *testing.T) {
	content, err := os.ReadFile("testdata/exports-0.3.0.jsonl")
	testrequire.NoError(t, err)
	for line := range bytes.SplitSeq(bytes.TrimSpace(content), []byte("\n")) {
		trace := &pb.Trace{}
		testrequire.NoError(t, protojson.Unmarshal(line, trace))
		testrequire.NoError(t, verdict.Verify(trace.GetVerdict(), trace.GetEvidence()))
		if actual, expected := FormatSummary(trace)+"\n"+FormatNextStep(trace), trace.GetSummary()+"\n"+trace.GetNextStep(); actual != expected {
			t.Errorf("trace %s is worded as %q, expected %q", trace.GetId(), actual, expected)
		}
	}
}
