package commitservice

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commits, staleCommits, refusedCommits prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	const prefix = "hoptrace_controller_"
	factory := promauto.With(s.config.Registerer)
	addGauge := func(name, help string, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "live_collectors", Help: "Collectors that answer some controller, or NaN while the store accepts no heartbeat.",
	}, func() float64 {
		if s.GetHeartbeatError() != nil {
			return math.NaN()
		}
		return float64(len(s.ListCollectors()))
	})
	addGauge("overdue_traces", "Traces of the whole cluster that have no verdict a minute after their deadline.", s.CountOverdueTraces)
	addGauge("unreachable_switches", "Switches that no collector can reach, and that running traces have on their path.", s.CountWaitedSwitches)
	return &metrics{
		commits:        newCounter("commits_total", "Updates that collectors proposed to this controller for the current version of their own traces."),
		staleCommits:   newCounter("stale_commits_total", "Updates that were ignored, because the trace had changed or was not the collector's."),
		refusedCommits: newCounter("refused_commits_total", "Updates that broke the cap, changed what is final, or had a verdict that their evidence does not support."),
	}
}
