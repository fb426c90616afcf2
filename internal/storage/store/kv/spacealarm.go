package kv

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// executeDespiteSpaceAlarm is Execute for the small write that converts the store. A leader of release 0.2.0 has no headroom
// above the quota, so it never clears its alarm, and an upgraded follower could not start to serve.
func (db *DB) executeDespiteSpaceAlarm(ctx context.Context, operation clientv3.Op) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, OutageTimeout)
		if err := db.clearSpaceAlarms(attemptContext); err != nil {
			db.logger.Warn("the conversion of the store waits for etcd's space alarm to end", "error", err)
		}
		_, err := db.Execute(attemptContext, BulkWrite, operation)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

// clearSpaceAlarms leaves those of an external etcd to its operator. A member that lacks space raises its alarm again at the next write.
func (db *DB) clearSpaceAlarms(ctx context.Context) error {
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
