package storetest

import (
	"context"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

type countingKV struct {
	clientv3.KV
	prefix string
	count  *atomic.Int64
}

func (k countingKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	response, err := k.KV.Do(ctx, operation)
	if err == nil && response.Txn() != nil {
		k.countResults(response.Txn().Responses)
	}
	return response, err
}

func (k countingKV) countResults(results []*etcdserverpb.ResponseOp) {
	for _, result := range results {
		k.countResults(result.GetResponseTxn().GetResponses())
		for _, entry := range result.GetResponseRange().GetKvs() {
			if strings.HasPrefix(string(entry.Key), k.prefix) {
				k.count.Add(1)
			}
		}
	}
}

// CountReads returns the number of values under prefix that a store has read, which is later opened on the in-process client.
func CountReads(client *clientv3.Client, prefix string) *atomic.Int64 {
	counting := countingKV{client.KV, prefix, &atomic.Int64{}}
	client.KV = counting
	return counting.count
}
