package etcdserver

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestTheStatusOfARemovedMemberIsAnError(t *testing.T) {
	_, members := startTestCluster(t, 1)
	client, etcd := members[0].server.NewClient(), members[0].server.getRunning().etcd
	_, err := client.Status(t.Context(), "")
	testrequire.NoError(t, err)
	// This is the state between the applying of a removal and the stop of the member.
	id, cluster := etcd.MemberID(), etcd.Cluster().(*membership.RaftCluster)
	cluster.SetID(id+1, cluster.ID())
	defer cluster.SetID(id, cluster.ID())
	if _, err := client.Status(t.Context(), ""); err == nil {
		t.Error("the status has no error, expected one")
	}
}

func TestEachStatusOfAStoppedMemberIsAnError(t *testing.T) {
	_, members := startTestCluster(t, 1)
	client := members[0].server.NewClient()
	members[0].stop()
	for range 2 {
		if _, err := client.Status(t.Context(), ""); !errors.Is(err, errNotRunning) {
			t.Fatalf("the status has the error %v, expected %v", err, errNotRunning)
		}
	}
}
