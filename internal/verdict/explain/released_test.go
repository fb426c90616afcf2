package explain

import (
	"bytes"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestStoredVerdictKeepsTheWordingOfItsRelease(t *testing.T) {
	// expected is the next step that 35bfb27 gives for the trace with traceID.
	const traceID, expected = "7pgtdhv3rze", "Rerun the trace with a longer --deadline: the packets may have been late or lost between host-4 and router-2, or the records late."
	content, err := os.ReadFile("../../storage/archive/testdata/backup-2-35bfb27/traces.jsonl")
	testrequire.NoError(t, err)
	for line := range bytes.Lines(content) {
		trace := &pb.Trace{}
		if testrequire.NoError(t, protojson.Unmarshal(line, trace)); trace.GetId() == traceID {
			expectedfailure.Run(t, "a verdict's wording can change with an upgrade", func(t testing.TB) {
				if actual := FormatNextStep(trace); actual != expected {
					t.Errorf("next step = %q, expected %q", actual, expected)
				}
			})
			return
		}
	}
	t.Fatalf("the fixture has no trace %s", traceID)
}
