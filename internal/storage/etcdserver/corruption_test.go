package etcdserver

import (
	"context"
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const corruptedKey, intactValue, corruptValue = "verdict-0123456789", "no_loss-0123456789", "dropped-0123456789"

func (m *testMember) readValue() (value string, revision int64) {
	client := m.server.NewClient()
	defer client.Close()
	retryRequest(m.t, func(ctx context.Context) error {
		response, err := client.Get(ctx, corruptedKey)
		if err == nil {
			value, revision = string(append(response.Kvs, nil)[0].GetValue()), response.Header.Revision
		}
		return err
	})
	return value, revision
}

func (m *testMember) putIntactValue() {
	client := m.server.NewClient()
	defer client.Close()
	retryRequest(m.t, func(ctx context.Context) error {
		_, err := client.Put(ctx, corruptedKey, intactValue)
		return err
	})
}

// corruptDatabase replaces intact in place, so that a running member sees the change through its memory map.
func (m *testMember) corruptDatabase(intact, corrupt string) {
	path := datadir.ToBackendFileName(m.config.DataDirectory)
	content, err := os.ReadFile(path)
	testrequire.NoError(m.t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testrequire.NoError(m.t, err)
	defer file.Close()
	for _, match := range regexp.MustCompile(intact).FindAllIndex(content, -1) {
		_, err := file.WriteAt([]byte(corrupt), int64(match[0]))
		testrequire.NoError(m.t, err)
	}
}

func TestCorruptDatabaseIsReplacedBeforeTheMemberIsReady(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	members[0].putIntactValue()
	for index, damage := range [][2]string{{intactValue, corruptValue}, {corruptedKey, "verdict-1123456789"}, {intactValue, corruptValue}} {
		member := members[index]
		member.readValue()
		member.stop()
		member.corruptDatabase(damage[0], damage[1])
		startMembers(member)
		if value, _ := member.readValue(); value != intactValue {
			t.Fatalf("member %d: value = %q, expected %q", index, value, intactValue)
		}
		cluster.writeKeys(member, 5)
	}
	cluster.expectAllKeys(members...)
}

func TestMemberWithACorruptValueIsReplaced(t *testing.T) {
	for name, detect := range map[string]func(leader, corrupt *Server){
		"hash check": func(leader, _ *Server) {
			if etcd := leader.getRunning().etcd; len(etcd.Alarms()) == 0 {
				etcd.CorruptionChecker().CompactHashCheck()
			}
		},
		"report": func(_, corrupt *Server) { corrupt.ReportDamage() },
	} {
		t.Run(name, func(t *testing.T) { checkCorruptMemberIsReplaced(t, detect) })
	}
}

func checkCorruptMemberIsReplaced(t *testing.T, detect func(leader, corrupt *Server)) {
	cluster, members := startTestCluster(t, 3)
	client, corrupt := members[0].server.NewClient(), members[2]
	defer client.Close()
	members[0].putIntactValue()
	corrupt.readValue()
	etcd := corrupt.server.getRunning().etcd
	etcd.KV().Commit()
	// No commit may copy the page between the read of the file and the write.
	etcd.Backend().BatchTx().LockOutsideApply()
	corrupt.corruptDatabase(intactValue, corruptValue)
	etcd.Backend().BatchTx().Unlock()
	cluster.writeKeys(members[0], 5)
	value, revision := corrupt.readValue()
	if value != corruptValue {
		t.Fatalf("value = %q, expected the corruption %q to be undetected so far", value, corruptValue)
	}
	copies, err := corrupt.server.ReadCopies(t.Context(), []byte(corruptedKey), revision)
	if err != nil || len(copies) != 2 || string(copies[0].GetValue()) != intactValue {
		t.Fatalf("copies = %v with error %v, expected two of %q", copies, err, intactValue)
	}

	_, err = client.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
	testrequire.NoError(t, err)
	testrequire.WaitUntil(t, testTimeout, "the corrupt member has stopped", func() bool {
		if len(corrupt.result) == 0 {
			detect(members[0].server, corrupt.server)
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
	if value, _ := corrupt.readValue(); value != intactValue {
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
