package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// maxSignOutCount bounds the session IDs of one shard. A full shard drops its lowest ID, and counts every session below
// the remaining IDs as signed out, so a caller can neither fill the store nor revive a session by signing out repeatedly.
const maxSignOutCount = 256

// RecordSignOut ends the session with sessionID in shard. The upper 32 bits of a session ID are the Unix time of its sign-in.
func (s *Store) RecordSignOut(ctx context.Context, shard byte, sessionID uint64) error {
	_, err := s.updateSignOuts(ctx, shard, sessionID)
	return err
}

// IsSignedOut reports whether RecordSignOut has ended the session.
func (s *Store) IsSignedOut(ctx context.Context, shard byte, sessionID uint64) (bool, error) {
	sessionIDs, err := s.updateSignOuts(ctx, shard)
	index, isListed := slices.BinarySearch(sessionIDs, sessionID)
	return isListed || index == 0 && len(sessionIDs) == maxSignOutCount, err
}

// updateSignOuts adds addedIDs to shard, and returns its IDs in ascending order. It replaces a damaged value with one that
// ends every earlier session.
func (s *Store) updateSignOuts(ctx context.Context, shard byte, addedIDs ...uint64) ([]uint64, error) {
	key := layout.SignOutPrefix + string([]byte{shard})
	for {
		response, err := s.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return nil, fmt.Errorf("read the sign-outs: %w", err)
		}
		entry := kv.GetKeyValue(response.Responses[0])
		sessionIDs := layout.DecodeIDs(entry.GetValue())
		if string(entry.GetValue()) == layout.LostValue {
			sessionIDs = slices.Repeat([]uint64{uint64(time.Now().Unix()+1) << 32}, maxSignOutCount)
		} else if len(addedIDs) == 0 {
			return sessionIDs, nil
		}
		for _, sessionID := range addedIDs {
			if index, isListed := slices.BinarySearch(sessionIDs, sessionID); !isListed {
				sessionIDs = slices.Insert(sessionIDs, index, sessionID)
			}
		}
		sessionIDs = sessionIDs[max(0, len(sessionIDs)-maxSignOutCount):]
		result, err := s.WriteIf(ctx, kv.InteractiveWrite,
			[]clientv3.Cmp{kv.CompareUnchanged(key, entry.GetModRevision())}, []clientv3.Op{clientv3.OpPut(key, layout.EncodeIDs(sessionIDs))})
		if err != nil {
			return nil, fmt.Errorf("write the sign-outs: %w", err)
		}
		if result.GetSucceeded() {
			return sessionIDs, nil
		}
	}
}
