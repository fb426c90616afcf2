package cli

import (
	"compress/gzip"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// The file has an export of release 0.2.0 for each outcome and reason. It must never be generated again.
func TestVerifyAcceptsFormat3Exports(t *testing.T) {
	file, err := os.Open("testdata/exports-3.jsonl.gz")
	testrequire.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	testrequire.NoError(t, err)
	exports, err := io.ReadAll(reader)
	testrequire.NoError(t, err)
	if exportCount := strings.Count(string(exports), "\n"); exportCount != 19 {
		t.Fatalf("the file has %d exports, expected 19", exportCount)
	}
	for export := range strings.Lines(string(exports)) {
		runWithInput(t.Context(), export, "verify", "-").assert(t, exitSuccess, "VERIFIED")
	}
}
