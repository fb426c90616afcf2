package store_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/storetest"
)

func TestRetentionClockNeverOutrunsRealTime(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	const initial, pause = 1_800_000_000_000, 50 * time.Millisecond
	var clocks []*store.RetentionClock
	for range 3 {
		clocks = append(clocks, storetest.Open(t, client).NewRetentionClock())
	}
	startTime := time.Now()
	previous, err := clocks[0].Advance(t.Context(), initial)
	requireNoError(t, err)
	// Each controller takes over in turn, with a wall clock that is years ahead or behind.
	for step, wallTime := range []int64{2 * initial, 1, 2 * initial, 2 * initial, 1, 2 * initial} {
		clock := clocks[(step+1)%len(clocks)]
		requireNoError(t, clock.Observe(t.Context()))
		time.Sleep(pause)
		eventTime := time.Now()
		reading, err := clock.Advance(t.Context(), wallTime)
		requireNoError(t, err)
		if maximum := initial + time.Since(startTime).Milliseconds(); reading.Milliseconds < previous.Milliseconds+pause.Milliseconds() || reading.Milliseconds > maximum {
			t.Fatalf("step %d: the clock is %d, expected %d plus at least %s, and at most %d", step, reading.Milliseconds, previous.Milliseconds, pause, maximum)
		}
		if age := reading.Milliseconds - previous.Convert(eventTime); age > time.Since(eventTime).Milliseconds() {
			t.Fatalf("step %d: an event has the age %d ms after %s", step, age, time.Since(eventTime))
		}
		previous = reading
	}
}
