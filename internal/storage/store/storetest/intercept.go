package storetest

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

type interceptedKV struct {
	clientv3.KV
	intercept func(ctx context.Context, putKeys []string)
}

func (k interceptedKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	k.intercept(ctx, listPutKeys(operation))
	return k.KV.Do(ctx, operation)
}

func listPutKeys(operation clientv3.Op) (keys []string) {
	if operation.IsPut() {
		return []string{string(operation.KeyBytes())}
	}
	_, operations, _ := operation.Txn()
	for _, nested := range operations {
		keys = append(keys, listPutKeys(nested)...)
	}
	return keys
}

// InterceptRequests makes a store that is later opened on the in-process client call intercept before each request.
func InterceptRequests(client *clientv3.Client, intercept func(ctx context.Context, isWrite bool)) {
	client.KV = interceptedKV{client.KV, func(ctx context.Context, putKeys []string) { intercept(ctx, len(putKeys) > 0) }}
}

// InterceptWrites is InterceptRequests for the requests that put keys.
func InterceptWrites(client *clientv3.Client, intercept func(ctx context.Context, keys []string)) {
	client.KV = interceptedKV{client.KV, func(ctx context.Context, putKeys []string) {
		if len(putKeys) > 0 {
			intercept(ctx, putKeys)
		}
	}}
}

type repeatingKV struct {
	clientv3.KV
	between func()
}

func (k repeatingKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if len(listPutKeys(operation)) > 0 {
		if response, err := k.KV.Do(ctx, operation); err != nil {
			return response, err
		}
		k.between()
	}
	return k.KV.Do(ctx, operation)
}

// RepeatWrites is InterceptRequests that applies each write twice, calls between in between, and returns the second reply.
func RepeatWrites(client *clientv3.Client, between func()) {
	client.KV = repeatingKV{client.KV, between}
}
