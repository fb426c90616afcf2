package switchhost

import (
	"context"
	"errors"
	"runtime/metrics"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// statsChunkSize is the number of switches whose statistics a worker reads between two rounds of forwarding. Reading
// thousands at once would delay their packets for tens of milliseconds.
const statsChunkSize = 128

// collectStats returns the totals of the process, and writes each switch's counts to its event log. It fails if an
// event log is incomplete.
func (f *fleet) collectStats() (*Stats, error) {
	workerStats := make([]Stats, len(f.workers))
	var group errgroup.Group
	for index, w := range f.workers {
		group.Go(func() error { return w.collectStats(&workerStats[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var usage unix.Rusage
	err := unix.Getrusage(unix.RUSAGE_SELF, &usage)
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	total := &Stats{
		Time: f.clock.Now(), CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), GarbageCollectionCount: collections[0].Value.Uint64(),
	}
	for _, stats := range workerStats {
		total.Add(stats)
	}
	if f.trunks != nil {
		lostCount, countErr := f.trunks.countLostPayloads()
		total.ReceiveDropCount, err = total.ReceiveDropCount+lostCount, errors.Join(err, countErr)
	}
	return total, err
}

func (w *worker) collectStats(stats *Stats) error {
	for queues := range slices.Chunk(w.queues, statsChunkSize) {
		if err := w.runTask(func() {
			for _, queue := range queues {
				queue.addStats(stats)
			}
		}); err != nil {
			return err
		}
	}
	return errors.Join(w.log.Err(), w.runTask(func() {
		stats.FlowCount, stats.SentDatagramCount, stats.ReceivedDatagramCount = len(w.flows), w.sentCount.Load(), w.receivedCount
		stats.MaxReceiveDelay, stats.MaxSendLag, stats.SkippedPacketCount = w.maxReceiveDelay, w.maxSendLag, w.skipCount
		stats.ThinnedPacketCount = w.thinnedCount
		stats.ReceiveDropCount, stats.WorkerCPUTime = w.receiveDropCount, w.cpuTime
		w.guestMutex.Lock()
		defer w.guestMutex.Unlock()
		stats.Guests = w.guestStats
		stats.Guests.SentCount = w.emittedCount
	}))
}

// runTask returns after the worker has called task, or with an error if the fleet stops first.
func (w *worker) runTask(task func()) error {
	done := make(chan struct{})
	w.post(func() {
		task()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-w.fleet.context.Done():
		return context.Cause(w.fleet.context)
	}
}

// addStats writes the counts of the queue's switch to the event log. The first queue also adds the switch to stats.
func (q *receiveQueue) addStats(stats *Stats) {
	for _, socket := range q.sockets {
		q.countDrops(socket)
	}
	if q.readInbox(); q == q.owner.queues[0] {
		q.owner.addStats(stats)
	}
	q.owner.recordCounts()
}

func (s *hostedSwitch) addStats(stats *Stats) {
	agentStats, counters := s.injector.GetStats(), s.Counters()
	stats.SwitchCount++
	stats.Agents.Add(agentStats)
	stats.Unmarked.Add(counters)
	if agentStats.TraceRuleCount > 0 && len(stats.SwitchesWithRules) < maxNamedSwitchCount {
		stats.SwitchesWithRules = append(stats.SwitchesWithRules, s.id)
	}
	s.countMutex.Lock()
	defer s.countMutex.Unlock()
	s.counts.PeakBufferBytes = uint64(agentStats.PeakBufferBytes)
	s.counts.SetUnmarked(counters)
}
