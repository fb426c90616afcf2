package etcdserver

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// guardedMaintenance is the Maintenance of an in-process client. etcd's Status panics once its member has been removed,
// and that may happen during the call.
type guardedMaintenance struct{ clientv3.Maintenance }

func (m guardedMaintenance) Status(ctx context.Context, endpoint string) (response *clientv3.StatusResponse, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the member is stopping: %v", cause)
		}
	}()
	return m.Maintenance.Status(ctx, endpoint)
}
