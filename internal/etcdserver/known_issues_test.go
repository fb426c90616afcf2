package etcdserver

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestEmptyFounderServesNothingWhileTheAddedMemberIsDown(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	cluster.addMember(founder)
	cluster.writeKeys(founder, 10)
	crashMembers(cluster.members...)
	founder.eraseDisk()
	startMembers(founder)
	client := founder.server.NewClient()
	defer client.Close()
	keyCount := countKeys(t, client)
	expectedfailure.Run(t, "founders with empty disks answer as a new cluster while every added member is down", func(t testing.TB) {
		if keyCount != cluster.keyCount {
			t.Errorf("the founder is ready with %d keys, expected %d", keyCount, cluster.keyCount)
		}
	})
}
