package controller

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics is also the interceptor that measures each call.
type metrics struct {
	requests         *prometheus.CounterVec
	requestDurations *prometheus.HistogramVec
	createdTraces    prometheus.Counter
}

func newMetrics(c *Controller) *metrics {
	const prefix = "hoptrace_controller_"
	factory := promauto.With(c.config.Registerer)
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("running_traces", "Traces of the whole cluster that have no verdict.", func() int64 { return int64(c.running.Count()) })
	addGauge("running_traces_limit", "The most running traces that are admitted.", func() int64 { return int64(c.config.Limits.MaxRunningTraces) })
	addGauge("store_used_bytes", "Size of the store without its free pages.", func() int64 { return c.store.GetRecentUsage().UsedBytes })
	addGauge("store_quota_bytes", "Quota of the store.", func() int64 { return c.store.GetRecentUsage().QuotaBytes })
	m := &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "requests_total", Help: "API calls by method and result code.",
		}, []string{"method", "code"}),
		requestDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "request_duration_seconds", Help: "Duration of API calls, including waits for a verdict.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 15, 60, 300},
		}, []string{"method"}),
		createdTraces: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "created_traces_total", Help: "Traces that this controller created."}),
	}
	// Prometheus sees no increase in a series that first appears with a positive value.
	for procedure := range requiredRoles {
		m.requestDurations.WithLabelValues(path.Base(procedure))
		m.requests.WithLabelValues(path.Base(procedure), "ok")
		for code := connect.CodeCanceled; code <= connect.CodeUnauthenticated; code++ {
			m.requests.WithLabelValues(path.Base(procedure), code.String())
		}
	}
	return m
}

func (m *metrics) observeCall(procedure string, startTime time.Time, err error) {
	method, code := path.Base(procedure), "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	m.requests.WithLabelValues(method, code).Inc()
	m.requestDurations.WithLabelValues(method).Observe(time.Since(startTime).Seconds())
}

// WrapUnary implements connect.Interceptor.
func (m *metrics) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime := time.Now()
		response, err := next(ctx, request)
		m.observeCall(request.Spec().Procedure, startTime, err)
		return response, err
	}
}

// WrapStreamingHandler implements connect.Interceptor.
func (m *metrics) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		startTime := time.Now()
		err := next(ctx, connection)
		m.observeCall(connection.Spec().Procedure, startTime, err)
		return err
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (m *metrics) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
