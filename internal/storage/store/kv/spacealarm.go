package kv

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ClearSpaceAlarms disarms the space alarms of embedded members, and returns an error for those of an external etcd.
// A member that lacks space raises its alarm again at the next write.
func (db *DB) ClearSpaceAlarms(ctx context.Context) error {
	endpoint := db.router.getRoute().endpoint
	if usage, _ := db.GetUsage(ctx); !usage.OutOfSpace { // After an error, the next attempt asks again.
		return nil
	}
	if endpoint.connection != nil {
		return errors.New("free space in the external etcd or raise its quota, and run `etcdctl alarm disarm`")
	}
	response, err := endpoint.maintenance.AlarmList(ctx)
	for index := 0; err == nil && index < len(response.Alarms); index++ {
		if alarm := response.Alarms[index]; alarm.GetAlarm() == etcdserverpb.AlarmType_NOSPACE {
			_, err = endpoint.maintenance.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm))
		}
	}
	return err
}
