package store_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestFullShardOfSignOutsRevivesNoSession(t *testing.T) {
	t.Parallel()
	s := storetest.Start(t)
	for sessionID := uint64(10); sessionID < 600; sessionID += 2 {
		requireNoError(t, s.RecordSignOut(t.Context(), 1, sessionID))
	}
	for _, test := range []struct {
		shard     byte
		sessionID uint64
		expected  bool
	}{{1, 10, true}, {1, 598, true}, {1, 597, false}, {1, 600, false}, {2, 10, false}} {
		isSignedOut, err := s.IsSignedOut(t.Context(), test.shard, test.sessionID)
		if requireNoError(t, err); isSignedOut != test.expected {
			t.Errorf("IsSignedOut(%d, %d) = %t, expected %t", test.shard, test.sessionID, isSignedOut, test.expected)
		}
	}
}
