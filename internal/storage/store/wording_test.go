package store_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/version"
)

func TestWordingIsStoredWithTheVerdict(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	// After a checkpoint the request is in a key of its own, and no longer in the table.
	for _, hasKeys := range []bool{false, true} {
		tag := createTrace(t, s)
		if hasKeys {
			requireNoError(t, s.Checkpoint(t.Context()))
		}
		applyUpdates(t, s, tag, newVerdictUpdate(false, newHopSite("host-7")))
		for range 2 {
			wording := getTrace(t, s, tag).GetWording()
			if !strings.Contains(wording.GetSummary(), "dropped at host-7") || !strings.Contains(wording.GetNextStep(), "route table on host-7") || wording.GetRelease() != version.Get() {
				t.Errorf("with hasKeys = %t the stored wording is %v, expected that of the drop at host-7", hasKeys, wording)
			}
			requireNoError(t, s.Checkpoint(t.Context()))
		}
	}
}
