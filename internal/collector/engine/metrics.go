package engine

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const metricPrefix = "hoptrace_collector_"

type metrics struct {
	verdicts                       *prometheus.CounterVec
	connections                    prometheus.Gauge
	dials, connectionFailures      prometheus.Counter
	sentMessages, receivedMessages prometheus.Counter
	panics                         prometheus.Counter
	records                        prometheus.Counter
	refusedReports, refusedWrites  prometheus.Counter
}

func newMetrics(e *Engine) *metrics {
	factory := promauto.With(e.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	addGauge := func(name, help string, value *atomic.Int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	addGauge("running_traces", "Traces without a verdict that this collector drives.", &e.runningCount)
	addGauge("dormant_traces", "Running traces that only wait for switches which no collector reaches.", &e.dormant.count)
	addGauge("queued_traces", "Traces that wait for their start, because this collector or its switches are overloaded.", &e.startQueue.waitingCount)
	addGauge("held_traces", "Running batch traces that are paused, because a switch of their path has no budget of marked packets left.", &e.budgets.waitCount)
	m := &metrics{
		verdicts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "verdicts_total", Help: "Verdicts that this collector committed.",
		}, []string{"outcome", "reason"}),
		connections:        factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "agent_connections", Help: "Open connections to agents."}),
		dials:              newCounter("agent_dials_total", "Connections made to agents."),
		connectionFailures: newCounter("agent_connection_failures_total", "Connections to agents that broke or could not be made."),
		sentMessages:       newCounter("sent_messages_total", "Messages sent to agents."),
		receivedMessages:   newCounter("received_messages_total", "Messages received from agents."),
		records:            newCounter("records_total", "Records received, repeated ones included."),
		refusedReports:     newCounter("refused_reports_total", "Statuses and batches that were malformed or over a limit."),
		panics:             newCounter("tracer_panics_total", "Tracers that were restarted after a panic."),
		refusedWrites:      newCounter("refused_writes_total", "Commits that a controller refused as invalid."),
	}
	// Prometheus sees no increase in a series that first appears with a positive value.
	for outcome := range pb.Outcome_name {
		for reason := range pb.InconclusiveReason_name {
			if outcome != 0 && reason != 0 {
				m.getVerdictCounter(pb.Outcome(outcome), pb.InconclusiveReason(reason))
			}
		}
	}
	return m
}

func (m *metrics) countVerdict(verdict *pb.Verdict) {
	m.getVerdictCounter(verdict.GetOutcome(), verdict.GetReason()).Inc()
}

func (m *metrics) getVerdictCounter(outcome pb.Outcome, reason pb.InconclusiveReason) prometheus.Counter {
	if outcome != pb.Outcome_inconclusive {
		return m.verdicts.WithLabelValues(outcome.String(), "")
	}
	return m.verdicts.WithLabelValues(outcome.String(), reason.String())
}
