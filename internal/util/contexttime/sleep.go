// Package contexttime has waits that a context interrupts.
package contexttime

import (
	"context"
	"time"
)

// Sleep waits for duration, or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
