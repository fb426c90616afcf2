package etcdserver

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// guardedMaintenance is the Maintenance of an in-process client. etcd's Status panics once its member has been removed,
// and that may happen during the call. On a closed database it panics with a lock held, for which the next call waits for good.
type guardedMaintenance struct {
	clientv3.Maintenance
	running *runningMember
}

func (m guardedMaintenance) Status(ctx context.Context, endpoint string) (response *clientv3.StatusResponse, err error) {
	m.running.readMutex.RLock()
	defer m.running.readMutex.RUnlock()
	if m.running.ctx.Err() != nil {
		return nil, errNotRunning
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the member is stopping: %v", cause)
		}
	}()
	return m.Maintenance.Status(ctx, endpoint)
}
