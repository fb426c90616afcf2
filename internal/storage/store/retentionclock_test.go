package store_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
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

func TestRetentionClockCountsAnOutageOfAllControllers(t *testing.T) {
	t.Parallel()
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	const initial, outage = 1_800_000_000_000, 300 * time.Millisecond
	s, startTime := storetest.Open(t, client), time.Now()
	previous, err := s.NewRetentionClock().Advance(t.Context(), initial)
	requireNoError(t, err)
	checkRestart := func(t testing.TB, wallTime int64) {
		reading, err := s.NewRetentionClock().Advance(t.Context(), wallTime)
		minimum, maximum := previous.Milliseconds+outage.Milliseconds(), initial+time.Since(startTime).Milliseconds()
		if previous = reading; err != nil || reading.Milliseconds < minimum || reading.Milliseconds > maximum {
			t.Errorf("wallTime %d: the clock is %d with error %v, expected %d to %d", wallTime, reading.Milliseconds, err, minimum, maximum)
		}
	}
	for _, wallTime := range []int64{initial, 2 * initial, 1} {
		time.Sleep(outage)
		checkRestart(t, wallTime)
	}
	// After a reboot, the stored uptime is of no use.
	_, err = client.Delete(t.Context(), layout.RetentionUptimeKey)
	requireNoError(t, err)
	time.Sleep(outage)
	expectedfailure.Run(t, "traces do not age during an outage of all controllers that includes a reboot", func(t testing.TB) { checkRestart(t, initial) })
}
