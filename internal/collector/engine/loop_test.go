package engine

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTimerExpiresOnceAtItsLatestDueTime(t *testing.T) {
	for _, testCase := range []struct{ dueTimes, expected []time.Duration }{
		{[]time.Duration{5, 2}, []time.Duration{2}},
		{[]time.Duration{2, 5}, []time.Duration{5}},
		{[]time.Duration{5, 2, 5}, []time.Duration{5}},
		{[]time.Duration{2, tracer.Never}, nil},
	} {
		var loop eventLoop
		var now time.Duration
		var actual []time.Duration
		tested := newTimer(func() { actual = append(actual, now) })
		for _, dueTime := range testCase.dueTimes {
			loop.setTimer(tested, dueTime)
		}
		for now = range 10 {
			loop.expireTimers(now)
		}
		if !slices.Equal(actual, testCase.expected) || loop.timers.Len() > 0 {
			t.Errorf("due times %d: expired at %d and left %d entries, expected %d and 0", testCase.dueTimes, actual, loop.timers.Len(), testCase.expected)
		}
	}
}

func TestWorkListPreparesEachItemOnceBeforeItFinishes(t *testing.T) {
	var list workList[int]
	expected := []int{3, 0, 2, 1, 4}
	for _, item := range slices.Concat(expected, expected) {
		list.add(item)
	}
	prepareCounts := make([]int, len(expected))
	var finished []int
	startTime := time.Now()
	list.process(func() time.Duration { return time.Since(startTime) }, func(item int) {
		time.Sleep(maxSerialTime) // The items after the first run in parallel.
		prepareCounts[item]++
	}, func(item int) {
		if slices.Min(prepareCounts) != 1 || slices.Max(prepareCounts) != 1 {
			t.Errorf("prepare counts = %d when item %d finishes, expected 1 each", prepareCounts, item)
		}
		finished = append(finished, item)
		list.add(0)
	})
	if !slices.Equal(finished, expected) || !slices.Equal(list.items, []int{0}) {
		t.Errorf("finished %d and left %d, expected %d and [0]", finished, list.items, expected)
	}
}

func TestWorkListKeepsOrderOfItemsBeyondItsTimeSlice(t *testing.T) {
	var changed, loaded workList[int]
	for item := range 6 {
		changed.add(item)
	}
	changed.moveTo(&loaded, func(item int) bool { return item%2 == 1 })
	var finished []int
	loaded.processFor(func() time.Duration { return 0 }, 0, func(int) {}, func(item int) { finished = append(finished, item) })
	changed.add(1)
	loaded.add(1)
	loaded.add(3)
	if !slices.Equal(changed.items, []int{0, 2, 4, 1}) || !slices.Equal(finished, []int{1}) || !slices.Equal(loaded.items, []int{3, 5, 1}) {
		t.Errorf("changed %d, finished %d and loaded %d, expected [0 2 4 1], [1] and [3 5 1]", changed.items, finished, loaded.items)
	}
}

func TestBatchesWaitForTheirRoundOrItsTimeout(t *testing.T) {
	w := newTestWorld(t, "host-1")
	w.connectController().assign(1, nil)
	w.runFor(50 * time.Millisecond)
	d := w.traces[testTag].driver
	expectHeldCount := func(duration time.Duration, expectedCount int) {
		t.Helper()
		if w.runFor(duration); len(d.events) != expectedCount || w.loop.batchBytes != 0 {
			t.Errorf("%d batches are held and %d bytes are due, expected %d and 0", len(d.events), w.loop.batchBytes, expectedCount)
		}
	}
	batch, _ := proto.Marshal(&pb.RecordBatch{Tag: testTag, Epoch: 1})
	d.awaitedBatchCount, d.deferralEnd = 2, w.now+100*time.Millisecond
	d.handleBatch("host-1", batch)
	expectHeldCount(10*time.Millisecond, 1)
	d.handleBatch("host-1", batch)
	expectHeldCount(10*time.Millisecond, 0)

	d.awaitedBatchCount, d.deferralEnd = 2, w.now+100*time.Millisecond
	d.handleBatch("host-1", batch)
	expectHeldCount(100*time.Millisecond, 1)
	expectHeldCount(10*time.Millisecond, 0)
}

func TestMeasuredDelayIncludesTheTimeBetweenTimeSlices(t *testing.T) {
	const itemCount, iterationTime = 10, 100 * time.Millisecond
	var list workList[int]
	var now, delay time.Duration
	list.measureDelay(now)
	for item := range itemCount {
		list.add(item)
	}
	// Each iteration has time for one item, which takes no time itself and is then added again.
	for range 3 * itemCount {
		now += iterationTime
		list.processFor(func() time.Duration { return now }, 0, func(int) {}, list.add)
		delay = list.measureDelay(now)
	}
	if delay != itemCount*iterationTime {
		t.Errorf("delay = %s, expected %s", delay, itemCount*iterationTime)
	}
	if list.process(func() time.Duration { return now }, func(int) {}, func(int) {}); list.measureDelay(now) != 0 {
		t.Errorf("delay = %s for an empty list, expected 0", list.measureDelay(now))
	}
}
