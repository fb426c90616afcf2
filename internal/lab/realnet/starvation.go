package realnet

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
)

// An agent is starved if it has waited for minStarvation within windowSampleCount samples. It reports a stall of 1 s.
const (
	minStarvation     = 750 * time.Millisecond
	sampleInterval    = 250 * time.Millisecond
	windowSampleCount = 6
)

// recordStarvation records when the machine stalls the present agent of h, as the kernel measures that.
func (n *Network) recordStarvation(h *hop) {
	ctx, cancel := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	processID := h.agent.ID()
	monitor.Go(func() {
		watchStarvation(ctx, processID, func(duration time.Duration) {
			n.recordAgentEvent(h, eventlog.TracerEvent{Kind: eventlog.WorkerStalled, Duration: duration})
		})
	})
	n.addCloser(func() error {
		cancel()
		monitor.Wait()
		return nil
	})
}

// watchStarvation calls report with the length of each window in which the process has waited too long for a CPU or for RCU
// grace periods, of which a drain of the Linux agent needs up to two. It returns when ctx or the process ends.
func watchStarvation(ctx context.Context, processID int, report func(time.Duration)) {
	type sample struct {
		startTime             time.Time
		runDelay, gracePeriod time.Duration
	}
	var window []sample
	for previous := readRunDelays(strconv.Itoa(processID)); ctx.Err() == nil && len(previous) > 0; {
		latest := sample{startTime: time.Now()}
		const membarrierGlobal = 1
		_, _, _ = unix.Syscall(unix.SYS_MEMBARRIER, membarrierGlobal, 0, 0) // A failure only shortens the measured time.
		latest.gracePeriod = time.Since(latest.startTime)
		sleep(ctx, sampleInterval)
		current := readRunDelays(strconv.Itoa(processID))
		for thread, delay := range current {
			latest.runDelay += delay - previous[thread]
		}
		previous, window = current, append(window[max(0, len(window)+1-windowSampleCount):], latest)
		var total sample
		for _, held := range window {
			total.runDelay, total.gracePeriod = total.runDelay+held.runDelay, max(total.gracePeriod, held.gracePeriod)
		}
		if waitTime := total.runDelay + 2*total.gracePeriod; waitTime >= minStarvation {
			// The kernel adds a wait only when it ends.
			report(max(waitTime, time.Since(window[0].startTime)))
			window = nil
		}
	}
}

// readRunDelays returns the total time that each thread of the process and of its children has waited in a run queue.
func readRunDelays(processID string) map[string]time.Duration {
	delays := map[string]time.Duration{}
	threads, _ := filepath.Glob("/proc/" + processID + "/task/*") // The pattern is valid.
	for _, thread := range threads {
		// A thread may have ended.
		statistics, _ := os.ReadFile(thread + "/schedstat")
		children, _ := os.ReadFile(thread + "/children")
		var runTime, delay int64
		if _, err := fmt.Sscan(string(statistics), &runTime, &delay); err == nil {
			delays[thread] = time.Duration(delay)
		}
		for child := range strings.FieldsSeq(string(children)) {
			maps.Copy(delays, readRunDelays(child))
		}
	}
	return delays
}
