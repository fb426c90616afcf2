package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	renewalInterval = time.Second
	// leaseTimeout is for how long a cursor must stay unwritten before another controller takes it.
	leaseTimeout = 5 * renewalInterval
	// maxAcceptedHashCount bounds the progress that is stored beyond a cursor. A successor repeats the other events.
	maxAcceptedHashCount = 8192
)

var errLeaseLost = errors.New("another controller has taken over")

// CursorStore is implemented by *store.Store.
type CursorStore interface {
	ReadWebhookCursor(ctx context.Context, name string) (store.WebhookCursor, error)
	WriteWebhookCursor(ctx context.Context, name string, cursor store.WebhookCursor) (revision int64, isWritten bool, err error)
}

// lease is the right to advance one cursor. Its holder rewrites the cursor in each renewalInterval, on the condition that nobody
// else has. Two controllers may both deliver for a moment, which only repeats events: each stores a cursor after its own deliveries.
type lease struct {
	store CursorStore
	name  string
	// initial is the cursor when the lease was acquired.
	initial store.WebhookCursor

	writeMutex sync.Mutex // Guards revision.
	revision   int64
	valueMutex sync.Mutex // Guards the fields below.
	value      []byte
	// acceptedHashes has delivered events after value.
	acceptedHashes []uint64
}

// runWithLease calls deliver whenever this controller holds the lease of name, until ctx ends.
func runWithLease(ctx context.Context, cursors CursorStore, name string, logger *slog.Logger, deliver func(context.Context, *lease) error) {
	for held := acquireLease(ctx, cursors, name); held != nil; held = acquireLease(ctx, cursors, name) {
		logger.Info("this controller delivers to a webhook")
		group, termContext := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			// Each controller would get the same event in turn, so a panic in its wording must end none of them.
			defer func() {
				if cause := recover(); cause != nil {
					err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			return deliver(termContext, held)
		})
		group.Go(func() error { return held.renew(termContext) })
		if err := group.Wait(); ctx.Err() == nil {
			logger.Warn("this controller no longer delivers to a webhook", "error", err)
			_ = held.write(ctx) // After an error, the next holder repeats the events of the last second.
		}
		// The others get the first chance, because the cause may be this controller's own network.
		contexttime.Sleep(ctx, 2*renewalInterval)
	}
}

// acquireLease returns nil when ctx ends. It measures the timeout on this controller's monotonic clock.
func acquireLease(ctx context.Context, cursors CursorStore, name string) *lease {
	var seenRevision int64
	var seenTime time.Time
	for delay := time.Duration(0); contexttime.Sleep(ctx, delay); delay = renewalInterval {
		readContext, cancel := context.WithTimeout(ctx, leaseTimeout)
		cursor, err := cursors.ReadWebhookCursor(readContext, name)
		cancel()
		if err != nil { // The store logs its own outages.
			continue
		}
		if cursor.Revision != seenRevision {
			seenRevision, seenTime = cursor.Revision, time.Now()
		}
		if cursor.Revision != 0 && time.Since(seenTime) < leaseTimeout {
			continue
		}
		held := &lease{store: cursors, name: name, initial: cursor, revision: cursor.Revision, value: cursor.Value, acceptedHashes: cursor.AcceptedHashes}
		if held.write(ctx) == nil {
			return held
		}
	}
	return nil
}

// setValue makes value the cursor from the next write on. laterHashes has the delivered events after it.
func (l *lease) setValue(value []byte, laterHashes []uint64) {
	l.valueMutex.Lock()
	defer l.valueMutex.Unlock()
	if !bytes.Equal(l.value, value) {
		l.value, l.acceptedHashes = value, laterHashes[:min(len(laterHashes), maxAcceptedHashCount)]
	}
}

func (l *lease) addAccepted(accepted event) {
	l.valueMutex.Lock()
	defer l.valueMutex.Unlock()
	if len(l.acceptedHashes) < maxAcceptedHashCount {
		l.acceptedHashes = append(l.acceptedHashes, accepted.hashID())
	}
}

func (l *lease) write(ctx context.Context) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.valueMutex.Lock()
	cursor := store.WebhookCursor{Value: l.value, AcceptedHashes: slices.Clone(l.acceptedHashes), Revision: l.revision}
	l.valueMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	revision, isWritten, err := l.store.WriteWebhookCursor(ctx, l.name, cursor)
	if err == nil && !isWritten {
		return errLeaseLost
	}
	l.revision = max(l.revision, revision)
	return err
}

// renew returns an error when ctx ends or a write fails.
func (l *lease) renew(ctx context.Context) error {
	for contexttime.Sleep(ctx, renewalInterval) {
		if err := l.write(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}
