package store_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/version"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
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

func TestOpaqueTraceHasTheEncodingOfTheDecodedOne(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	tag := createTrace(t, s)
	applyUpdates(t, s, tag, newVerdictUpdate(false, newHopSite("host-7")))
	expected, err := s.GetTrace(t.Context(), tag, true)
	requireNoError(t, err)
	opaque, err := s.GetTrace(store.WithOpaqueMessages(t.Context()), tag, true)
	requireNoError(t, err)
	received := &pb.Trace{}
	requireNoError(t, proto.Unmarshal(layout.EncodeMessageBytes(opaque), received))
	if len(opaque.GetVerdict().GetDirections()) > 0 || !proto.Equal(received, expected) {
		t.Errorf("the opaque trace %v is received as %v, expected no decoded verdict and %v", opaque, received, expected)
	}
}
