package nftrace_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestNamedSetOfUnrelatedMarksIsNoReader(t *testing.T) {
	reader := findReader(t, "accept; }; set marks { type mark; elements = { 1, 2 }; }; chain others { meta mark @marks accept")
	expectedfailure.Run(t, "A rule with a named set of unrelated marks stops tracing on its host", func(recorder testing.TB) {
		if reader != "" {
			recorder.Errorf("the reader is %q, expected none", reader)
		}
	})
}
