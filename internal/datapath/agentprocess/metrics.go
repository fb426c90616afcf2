package agentprocess

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/curiocloud/hoptrace/agent"
)

const (
	// MetricPrefix begins the name of each metric of an agent.
	MetricPrefix      = "hoptrace_agent_"
	readHeaderTimeout = 10 * time.Second
)

func (p *Process) registerMetrics() {
	p.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(p.Registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: MetricPrefix + "certificate_expiry_timestamp_seconds", Help: "When the switch's certificate expires."},
		func() float64 { return float64(p.server.Expiry().Unix()) })
	// Each value is 0 while no agent serves.
	readStats := func(get func(agent.Stats) uint64) func() float64 {
		return func() float64 {
			if tracer := p.serving.Load(); tracer != nil {
				return float64(get(tracer.Stats()))
			}
			return 0
		}
	}
	addGauge := func(name, help string, get func(agent.Stats) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: MetricPrefix + name, Help: help}, readStats(get))
	}
	addCounter := func(name, help string, get func(agent.Stats) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help}, readStats(get))
	}
	addGauge("serving", "1 while the datapath is hooked and collectors can connect.", func(agent.Stats) uint64 { return 1 })
	addGauge("traces", "Traces that the agent keeps records for.", func(s agent.Stats) uint64 { return uint64(s.TraceCount) })
	addGauge("sessions", "Connections of collectors.", func(s agent.Stats) uint64 { return uint64(s.SessionCount) })
	addGauge("buffer_bytes", "Memory of all record buffers.", func(s agent.Stats) uint64 { return uint64(s.BufferBytes) })
	addCounter("records_total", "Records that were numbered.", func(s agent.Stats) uint64 { return s.RecordCount })
	addCounter("gap_records_total", "Records that were declared as gaps.", func(s agent.Stats) uint64 { return s.DiscardedRecordCount })
	addCounter("marked_packets_total", "Packets that this switch marked.", func(s agent.Stats) uint64 { return s.MarkedPacketCount })
	addCounter("corrupt_marks_total", "Packets that arrived with a corrupt mark.", func(s agent.Stats) uint64 { return s.CorruptMarkCount })
	p.Registry.MustRegister(prometheus.CollectorFunc(p.collectDropTotals))
}

var droppedPacketsMetric = prometheus.NewDesc(MetricPrefix+"dropped_packets_total", "Packets that the switch has dropped, marked or not.", []string{"switch", "reason"}, nil)

// collectDropTotals gives a series only to the reasons that have occurred, because a fleet has tens of thousands of switches.
func (p *Process) collectDropTotals(metrics chan<- prometheus.Metric) {
	if tracer := p.serving.Load(); tracer != nil {
		for reason, count := range tracer.GetDropTotals() {
			metrics <- prometheus.MustNewConstMetric(droppedPacketsMetric, prometheus.CounterValue, float64(count), p.options.switchID, reason.String())
		}
	}
}

// serveMetrics serves the metrics address, if there is one, until ctx ends.
func (p *Process) serveMetrics(ctx context.Context) error {
	if p.options.metricsAddress == "" {
		return nil
	}
	p.registerMetrics()
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(p.Registry, promhttp.HandlerOpts{}))
	server := &http.Server{Addr: p.options.metricsAddress, Handler: mux, ReadHeaderTimeout: readHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("--metrics-address is %q: %w", p.options.metricsAddress, err)
	}
	return nil
}
