package store

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// RetentionClock is the stored clock by which traces age, in milliseconds. It starts at a wall clock's Unix time, and
// from then on gains only time that a controller has measured on its monotonic clock since it saw the previous value.
// It therefore never runs faster than real time. A time without a controller counts only if the next one shares the
// monotonic clock of the last. It is safe for concurrent use.
type RetentionClock struct {
	db *kv.DB

	slot chan struct{} // Guards the fields below.
	// The key had seen.Milliseconds and modRevision at seen.time or earlier.
	seen        ClockReading
	modRevision int64

	latest atomic.Int64
}

// ClockReading is a value of the RetentionClock that this process has written.
type ClockReading struct {
	Milliseconds int64
	// time is the moment, on the monotonic clock, up to which Milliseconds counts.
	time time.Time
}

// Convert returns the value from which an event at eventTime, on the monotonic clock, ages. No later value of the clock
// exceeds it by more than the real time since the event.
func (r ClockReading) Convert(eventTime time.Time) int64 {
	return r.Milliseconds + eventTime.Sub(r.time).Milliseconds() + 1
}

// NewRetentionClock returns a clock that has not read the store yet.
func (s *Store) NewRetentionClock() *RetentionClock {
	return &RetentionClock{db: s.DB, slot: make(chan struct{}, 1)}
}

// GetLatest returns the last value that c has read or written, or 0.
func (c *RetentionClock) GetLatest() int64 { return c.latest.Load() }

// Observe reads the clock, so that a later Advance can count from now if no other controller advances it meanwhile.
func (c *RetentionClock) Observe(ctx context.Context) error {
	release, err := kv.AcquireSlot(ctx, c.slot)
	if err != nil {
		return err
	}
	defer release()
	_, err = c.readLocked(ctx)
	return err
}

// readLocked also works during a restore, which keeps the clock.
func (c *RetentionClock) readLocked(ctx context.Context) (hasValue bool, err error) {
	response, err := c.db.Execute(ctx, kv.InteractiveRead, kv.NewTxn(clientv3.OpGet(layout.FormatKey), clientv3.OpGet(layout.RetentionClockKey), clientv3.OpGet(layout.RetentionUptimeKey)))
	if err != nil {
		return false, err
	}
	if err := kv.CheckFormat(kv.GetValue(response.Responses[0])); err != nil && !errors.Is(err, ErrRestoreIncomplete) {
		return false, err
	}
	stored, previousRevision := kv.GetKeyValue(response.Responses[1]), c.modRevision
	if c.modRevision = stored.GetModRevision(); len(stored.GetValue()) != 8 {
		return false, nil
	}
	if value := int64(binary.BigEndian.Uint64(stored.Value)); value != c.seen.Milliseconds || c.modRevision != previousRevision {
		var age time.Duration
		if uptime := kv.GetKeyValue(response.Responses[2]); uptime.GetModRevision() == c.modRevision {
			age = measureTimeSinceUptime(uptime.GetValue())
		}
		c.seen = ClockReading{value, time.Now().Add(-age)}
		c.latest.Store(value)
	}
	return true, nil
}

// Advance brings the clock up to date. A clock that is absent or lost starts at initialMilliseconds.
func (c *RetentionClock) Advance(ctx context.Context, initialMilliseconds int64) (ClockReading, error) {
	release, err := kv.AcquireSlot(ctx, c.slot)
	if err != nil {
		return ClockReading{}, err
	}
	defer release()
	for {
		hasValue, err := c.readLocked(ctx)
		if err != nil {
			return ClockReading{}, err
		}
		next := ClockReading{initialMilliseconds, time.Now()}
		if hasValue {
			elapsed := time.Since(c.seen.time).Truncate(time.Millisecond)
			next = ClockReading{c.seen.Milliseconds + elapsed.Milliseconds(), c.seen.time.Add(elapsed)}
		}
		// Each attempt has a key revision of its own, so a copy of it that arrives late changes nothing.
		response, err := c.db.Execute(ctx, kv.BulkWrite, clientv3.OpTxn([]clientv3.Cmp{kv.CompareUnchanged(layout.RetentionClockKey, c.modRevision)},
			[]clientv3.Op{clientv3.OpPut(layout.RetentionClockKey, layout.EncodeUint64(uint64(next.Milliseconds))), clientv3.OpPut(layout.RetentionUptimeKey, encodeUptime())}, nil))
		if err != nil {
			return ClockReading{}, err
		}
		if response.Succeeded {
			c.seen, c.modRevision = next, response.Header.Revision
			c.latest.Store(next.Milliseconds)
			return next, nil
		}
	}
}
