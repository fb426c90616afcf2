package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

const (
	// Full load lasts from the first to the last time at which fullLoadShare of the peak number of traces are marking.
	fullLoadShare = 0.9
	// maxSampleAge is how long a sample of a process's memory counts toward the sum over its role.
	maxSampleAge = 3 * time.Second
	// peakCPUWindow is the time over which the peak of the cores is averaged.
	peakCPUWindow = 5 * time.Second
)

// Cost is the resource use of the product.
type Cost struct {
	CollectorCPUCores           float64 `json:"collector_cpu_cores"`
	ControllerCPUCores          float64 `json:"controller_cpu_cores"`
	CPUSecondsPerTrace          float64 `json:"cpu_seconds_per_trace"`
	PeakCPUCores                float64 `json:"peak_cpu_cores"`
	PeakRSSBytes                uint64  `json:"peak_rss_bytes"`
	CollectorPeakRSSBytes       uint64  `json:"collector_peak_rss_bytes"`
	ControllerPeakRSSBytes      uint64  `json:"controller_peak_rss_bytes"`
	AgentPeakBufferBytes        uint64  `json:"agent_peak_buffer_bytes"`
	BusiestAgentPeakBufferBytes uint64  `json:"busiest_agent_peak_buffer_bytes"`
}

// measureMarking returns the peak number of traces between their first and last mark, and the time of full load.
func measureMarking(traces []checker.TraceResult) (int, history.Span) {
	changes := map[ledger.Time]int{}
	for index := range traces {
		if marking := traces[index].Marking; marking.Start != 0 {
			changes[marking.Start]++
			changes[marking.End+1]--
		}
	}
	peakCount := findPeak(changes)
	var fullLoad history.Span
	count := 0
	for _, changeTime := range slices.Sorted(maps.Keys(changes)) {
		previousCount := count
		if count += changes[changeTime]; float64(max(previousCount, count)) >= fullLoadShare*float64(peakCount) {
			fullLoad = history.Span{Start: cmp.Or(fullLoad.Start, changeTime), End: changeTime}
		}
	}
	return peakCount, fullLoad
}

// measureThroughput sets the rate of verdicts and the CPU time for each during fullLoad. The cores are already set.
func (r *Report) measureThroughput(traces []checker.TraceResult, unjudged []history.UnjudgedTrace, fullLoad history.Span) {
	var verdictTimes []ledger.Time
	for _, trace := range unjudged {
		if trace.VerdictTime != 0 && fullLoad.Contains(trace.VerdictTime) {
			verdictTimes = append(verdictTimes, trace.VerdictTime)
		}
	}
	for index := range traces {
		if trace := &traces[index]; trace.VerdictDelay != checker.Infinite && fullLoad.Contains(trace.SubmitTime.Add(trace.VerdictDelay)) {
			verdictTimes = append(verdictTimes, trace.SubmitTime.Add(trace.VerdictDelay))
		}
	}
	duration := fullLoad.End.Sub(fullLoad.Start)
	if len(verdictTimes) == 0 || duration <= 0 {
		return
	}
	r.CPUSecondsPerTrace = (r.CollectorCPUCores + r.ControllerCPUCores) * duration.Seconds() / float64(len(verdictTimes))
	slices.Sort(verdictTimes)
	window, leastCount := min(duration, time.Minute), len(verdictTimes)
	for start := fullLoad.Start; start.Add(window) <= fullLoad.End; start = start.Add(time.Second) {
		firstIndex, _ := slices.BinarySearch(verdictTimes, start)
		endIndex, _ := slices.BinarySearch(verdictTimes, start.Add(window))
		leastCount = min(leastCount, endIndex-firstIndex)
	}
	r.SustainedTracesPerSecond = float64(leastCount) / window.Seconds()
}

// measureLateRecords returns the peak number of records that had been generated and not yet handed over, to the second.
func measureLateRecords(traces []checker.TraceResult) int {
	changes := map[ledger.Time]int{}
	for index := range traces {
		firstSecond := traces[index].Marking.Start / ledger.Time(time.Second)
		for offset, change := range traces[index].LateRecords {
			changes[firstSecond+ledger.Time(offset)] += int(change)
		}
	}
	return findPeak(changes)
}

// findPeak returns the largest running sum of changes, in the order of time.
func findPeak(changes map[ledger.Time]int) int {
	count, peakCount := 0, 0
	for _, changeTime := range slices.Sorted(maps.Keys(changes)) {
		count += changes[changeTime]
		peakCount = max(peakCount, count)
	}
	return peakCount
}

func measureCost(h *history.History, samples []history.Usage, fullLoad history.Span) Cost {
	var cost Cost
	cost.CollectorCPUCores, cost.CollectorPeakRSSBytes = measureRoles(samples, fullLoad, history.Collector)
	cost.ControllerCPUCores, cost.ControllerPeakRSSBytes = measureRoles(samples, fullLoad, history.Controller)
	cost.PeakCPUCores, cost.PeakRSSBytes = measurePeaks(samples)
	for _, switchLedger := range h.Ledger.Switches {
		cost.AgentPeakBufferBytes += switchLedger.PeakBufferBytes
		cost.BusiestAgentPeakBufferBytes = max(cost.BusiestAgentPeakBufferBytes, switchLedger.PeakBufferBytes)
	}
	return cost
}

// measurePeaks returns the peak cores and memory of collectors and controllers together. samples is sorted by time.
func measurePeaks(samples []history.Usage) (coreCount float64, rssBytes uint64) {
	findSample := func(instant ledger.Time) int {
		index, _ := slices.BinarySearchFunc(samples, instant, func(sample history.Usage, target ledger.Time) int { return cmp.Compare(sample.Time, target) })
		return index
	}
	for index := 0; index < len(samples); index = findSample(samples[index].Time.Add(time.Second)) {
		window := history.Span{Start: samples[index].Time, End: samples[index].Time.Add(peakCPUWindow)}
		nearbySamples := samples[findSample(window.Start.Add(-maxSampleAge)):findSample(window.End.Add(maxSampleAge))]
		windowCoreCount, windowRSSBytes := measureRoles(nearbySamples, window, history.Collector, history.Controller)
		coreCount, rssBytes = max(coreCount, windowCoreCount), max(rssBytes, windowRSSBytes)
	}
	return coreCount, rssBytes
}

// measureRoles returns the mean cores of all processes of roles during fullLoad, and the peak of their summed memory.
func measureRoles(samples []history.Usage, fullLoad history.Span, roles ...history.Role) (coreCount float64, peakRSSBytes uint64) {
	latestSamples := map[string]history.Usage{}
	for _, sample := range samples {
		if !slices.Contains(roles, sample.Role) {
			continue
		}
		if previous, found := latestSamples[sample.Node]; found {
			cpuSeconds := sample.CPUSeconds - previous.CPUSeconds
			if cpuSeconds < 0 {
				cpuSeconds = sample.CPUSeconds
			}
			if overlap := min(sample.Time, fullLoad.End) - max(previous.Time, fullLoad.Start); overlap > 0 {
				coreCount += cpuSeconds * float64(overlap) / float64(sample.Time-previous.Time) / fullLoad.End.Sub(fullLoad.Start).Seconds()
			}
		}
		latestSamples[sample.Node] = sample
		var rssBytes uint64
		for _, latest := range latestSamples {
			if sample.Time.Sub(latest.Time) <= maxSampleAge {
				rssBytes += latest.RSSBytes
			}
		}
		peakRSSBytes = max(peakRSSBytes, rssBytes)
	}
	return coreCount, peakRSSBytes
}
