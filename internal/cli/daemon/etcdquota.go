package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

const (
	etcdQuotaMetric    = "etcd_server_quota_backend_bytes"
	etcdUsedMetric     = "etcd_mvcc_db_total_size_in_use_in_bytes"
	maxEtcdMetricBytes = 16 << 20
)

// etcdQuotas has the quota of each member of an external etcd. It is safe for concurrent use.
type etcdQuotas struct {
	mutex          sync.Mutex // Guards the fields below.
	bytesByAddress map[string]int64
	// statusesByAddress has the members that deny their status to this controller.
	statusesByAddress map[string]*etcdserverpb.StatusResponse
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

// setStatus takes a result of fetchEtcdStatus, or nil if that has failed.
func (q *etcdQuotas) setStatus(address string, status *etcdserverpb.StatusResponse) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.statusesByAddress[address] = status
}

// getStatus is kv.Options.GetDeniedStatus.
func (q *etcdQuotas) getStatus(endpoint string) *clientv3.StatusResponse {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return (*clientv3.StatusResponse)(proto.CloneOf(q.statusesByAddress[strings.TrimPrefix(endpoint, "https://")]))
}

// fetchEtcdStatus reads the quota and the used size from the metrics of the member at address. The status
// of etcd before 3.6 has no quota, and some versions give their status only to the role root.
func (n *node) fetchEtcdStatus(ctx context.Context, address string) (*etcdserverpb.StatusResponse, error) {
	config, err := n.options.remoteStore.buildTLSConfig(n.credentials)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: dialTimeout, Transport: &http.Transport{DialContext: n.dialer.DialContext, TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxEtcdMetricBytes))
	if err != nil {
		return nil, fmt.Errorf("parse /metrics, whose status is %d: %w", response.StatusCode, err)
	}
	status := &etcdserverpb.StatusResponse{}
	for name, field := range map[string]*int64{etcdQuotaMetric: &status.DbSizeQuota, etcdUsedMetric: &status.DbSizeInUse} {
		metrics := families[name].GetMetric()
		if len(metrics) != 1 || metrics[0].GetGauge().GetValue() == 0 {
			return nil, fmt.Errorf("/metrics has status %d and no %s", response.StatusCode, name)
		}
		*field = int64(metrics[0].GetGauge().GetValue())
	}
	return status, nil
}

// probeSpaceAlarm returns the errors that the status of the member at connection would have for its space. Under the alarm, etcd
// refuses a transaction with a put even if its condition fails. Its metric of alarms stays above 0 after they are disarmed.
func probeSpaceAlarm(ctx context.Context, connection *grpc.ClientConn, client *clientv3.Client) []string {
	const key = layout.RootPrefix + "space-probe"
	ctx, cancel := context.WithTimeout(ctx, etcdStatusInterval)
	defer cancel()
	member := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), client)
	_, err := member.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "<", 0)).Then(clientv3.OpPut(key, "")).Commit()
	if errors.Is(err, rpctypes.ErrNoSpace) {
		return []string{etcdserverpb.AlarmType_NOSPACE.String()}
	}
	return nil // The store logs its own outages.
}
