package daemon

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	etcdQuotaMetric    = "etcd_server_quota_backend_bytes"
	maxEtcdMetricBytes = 16 << 20
)

// etcdQuotas has the quota of each member of an external etcd. It is safe for concurrent use.
type etcdQuotas struct {
	mutex          sync.Mutex // Guards bytesByAddress.
	bytesByAddress map[string]int64
}

func (q *etcdQuotas) set(address string, quotaBytes int64) {
	if quotaBytes < 0 { // A negative quota is turned off.
		quotaBytes = math.MaxInt64
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.bytesByAddress[address] = quotaBytes
}

// getSmallest returns 0 if no quota is known. The alarm of one member stops the writes of all.
func (q *etcdQuotas) getSmallest() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.bytesByAddress) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(q.bytesByAddress)))
}

// fetchEtcdQuota reads the metrics of the member at address, because the status of etcd before 3.6 has no quota.
func (n *node) fetchEtcdQuota(ctx context.Context, address string) (int64, error) {
	config, err := n.options.remoteStore.buildTLSConfig(n.credentials)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	client := http.Client{Timeout: dialTimeout, Transport: &http.Transport{DialContext: n.dialer.DialContext, TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxEtcdMetricBytes))
	if err != nil {
		return 0, fmt.Errorf("parse /metrics, whose status is %d: %w", response.StatusCode, err)
	}
	if metrics := families[etcdQuotaMetric].GetMetric(); len(metrics) == 1 && metrics[0].GetGauge().GetValue() != 0 {
		return int64(metrics[0].GetGauge().GetValue()), nil
	}
	return 0, fmt.Errorf("/metrics has status %d and no %s", response.StatusCode, etcdQuotaMetric)
}
