package history

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

func TestRefusedTraceHasNoHops(t *testing.T) {
	index := NewIndex(&History{Ledger: ledger.Ledger{Hops: []*ledger.Hop{{SwitchID: "a"}, {Tag: 7, SwitchID: "a"}}}})
	if len(index.ListHops(0)) != 0 || len(index.ListHops(7)) != 1 {
		t.Errorf("tags 0 and 7 have the hops %v and %v, expected none and one", index.ListHops(0), index.ListHops(7))
	}
}
