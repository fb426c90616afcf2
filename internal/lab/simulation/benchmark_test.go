package simulation

import "testing"

// BenchmarkRun reports the cost of generating, running and judging one trace.
func BenchmarkRun(b *testing.B) {
	seed, traceCount := uint64(0), 0
	for b.Loop() {
		seed++
		schedule := Series{Situation: "any"}.Generate(seed)
		traceCount += len(schedule.Traces)
		Run(schedule)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(traceCount), "us/trace")
}
