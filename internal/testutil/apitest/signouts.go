package apitest

import (
	"context"
	"sync"
)

// SignOutLog implements web.SignOutLog in memory. The zero value is empty.
type SignOutLog struct{ sessions sync.Map }

// RecordSignOut implements web.SignOutLog.
func (l *SignOutLog) RecordSignOut(_ context.Context, shard byte, sessionID uint64) error {
	l.sessions.Store([2]uint64{uint64(shard), sessionID}, true)
	return nil
}

// IsSignedOut implements web.SignOutLog.
func (l *SignOutLog) IsSignedOut(_ context.Context, shard byte, sessionID uint64) (bool, error) {
	_, isSignedOut := l.sessions.Load([2]uint64{uint64(shard), sessionID})
	return isSignedOut, nil
}
