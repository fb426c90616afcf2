package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/curiocloud/hoptrace/internal/version"
)

const (
	readinessTimeout = time.Second
	storeWaitReason  = "waiting for a quorum of the store"
)

// readiness holds the check of the node's current phase.
type readiness struct {
	check atomic.Pointer[func(context.Context) error]
}

func (r *readiness) setCheck(check func(context.Context) error) { r.check.Store(&check) }

func (r *readiness) setWaiting(getReason func() string) {
	r.setCheck(func(context.Context) error { return errors.New(getReason()) })
}

// checkReady returns nil, or the reason for which the node cannot serve.
func (r *readiness) checkReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return (*r.check.Load())(ctx)
}

// serveMonitoring serves the metrics address, if there is one, until ctx ends.
func (n *node) serveMonitoring(ctx context.Context) error {
	if n.options.metricsAddress == "" {
		return nil
	}
	n.registerMetrics()
	mux := http.NewServeMux()
	// The default registry has the metrics of the process, the Go runtime and etcd.
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, n.registry}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if err := n.readiness.checkReady(request.Context()); err != nil {
			http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	if n.options.isPprofEnabled {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return n.serveHTTP(ctx, "metrics-address", n.options.metricsAddress, nil, mux)
}

func (n *node) registerMetrics() {
	identity := n.credentials.Identity()
	roleLabel := prometheus.Labels{"role": string(identity.Role)}
	factory := promauto.With(n.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "hoptrace_node_info", Help: "Always 1; the labels describe the node.",
		ConstLabels: prometheus.Labels{"role": string(identity.Role), "name": identity.Name, "version": version.Get()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hoptrace_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate or its --store-certificate-file expires, whichever is first.", ConstLabels: roleLabel,
	}, func() float64 { return float64(n.readEarliestExpiry().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hoptrace_ready", Help: "1 if /readyz succeeds, otherwise 0.", ConstLabels: roleLabel,
	}, func() float64 {
		if n.readiness.checkReady(context.Background()) != nil {
			return 0
		}
		return 1
	})
}
