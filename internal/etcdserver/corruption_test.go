package etcdserver

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/testrequire"
)

func TestMemberWithACorruptValueIsReplaced(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	const key, intactValue, corruptValue = "verdict", "no_loss-0123456789", "dropped-0123456789"
	client, corrupt := members[0].server.NewClient(), members[2]
	defer client.Close()
	retryRequest(t, func(ctx context.Context) error {
		_, err := client.Put(ctx, key, intactValue)
		return err
	})
	readValue := func(member *testMember) (value string, revision int64) {
		client := member.server.NewClient()
		defer client.Close()
		retryRequest(t, func(ctx context.Context) error {
			response, err := client.Get(ctx, key)
			if err == nil {
				value, revision = string(response.Kvs[0].Value), response.Header.Revision
			}
			return err
		})
		return value, revision
	}
	readValue(corrupt)
	corrupt.stop()
	path := datadir.ToBackendFileName(corrupt.config.DataDirectory)
	content, err := os.ReadFile(path)
	testrequire.NoError(t, errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, []byte(intactValue), []byte(corruptValue)), 0o600)))
	startMembers(corrupt)
	cluster.writeKeys(members[0], 5)
	value, revision := readValue(corrupt)
	if value != corruptValue {
		t.Fatalf("value = %q, expected the corruption %q to be undetected so far", value, corruptValue)
	}

	_, err = client.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
	testrequire.NoError(t, err)
	testrequire.WaitUntil(t, testTimeout, "the corrupt member has stopped", func() bool {
		if len(corrupt.result) == 0 && len(members[0].server.getRunning().etcd.Alarms()) == 0 {
			members[0].server.getRunning().etcd.CorruptionChecker().CompactHashCheck()
		}
		return len(corrupt.result) > 0
	})
	corrupt.cancel()
	if corrupt.cancel = nil; !errors.Is(<-corrupt.result, ErrCorrupt) {
		t.Fatalf("the member did not end with %v", ErrCorrupt)
	}
	cluster.writeKeys(members[0], 5)
	startMembers(corrupt)
	cluster.expectAllKeys(members...)
	if value, _ := readValue(corrupt); value != intactValue {
		t.Errorf("value = %q after the repair, expected %q", value, intactValue)
	}
}

func TestAlarmWithoutAMajorityEndsWhenAllMembersRun(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	cluster.writeKeys(members[0], 5)
	members[2].stop()
	etcd := members[0].server.getRunning().etcd
	retryRequest(t, func(ctx context.Context) error {
		_, err := etcd.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_CORRUPT})
		return err
	})
	if time.Sleep(4 * alarmInterval); len(etcd.Alarms()) != 1 {
		t.Errorf("alarms = %v while a member is down, expected the one that was raised", etcd.Alarms())
	}
	startMembers(members[2])
	cluster.writeKeys(members[0], 5)
	cluster.expectAllKeys(members...)
}
