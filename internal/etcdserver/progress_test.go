package etcdserver

import (
	"crypto/tls"
	"os"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/pki"
	"github.com/curiocloud/hoptrace/internal/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// saveVolumeSnapshot takes a stopped member. Like the snapshot of a block device, restore brings back the same inodes.
func saveVolumeSnapshot(member *testMember) (restore func()) {
	t, directory := member.t, member.config.DataDirectory
	snapshot := directory + ".snapshot"
	testrequire.NoError(t, os.Rename(directory, snapshot))
	testrequire.NoError(t, os.CopyFS(directory, os.DirFS(snapshot)))
	return func() {
		testrequire.NoError(t, os.RemoveAll(directory))
		testrequire.NoError(t, os.Rename(snapshot, directory))
	}
}

// writeUntilProgressIsKnown returns when witness has recorded an index of member that is later than the call.
func (c *testCluster) writeUntilProgressIsKnown(witness, member *testMember) {
	etcd := member.server.getRunning().etcd
	startIndex := etcd.CommittedIndex()
	testrequire.WaitUntil(c.t, testTimeout, "the witness records the progress", func() bool {
		c.writeKeys(member, 1)
		savedIndexes, _ := readProgressFile(witness.config.DataDirectory)
		return savedIndexes[uint64(etcd.MemberID())] > startIndex
	})
}

func TestFourOfFiveResumeAfterAPowerLoss(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.writeUntilProgressIsKnown(members[2], members[0])
	// Two logs are behind, but not old.
	for _, member := range members[:2] {
		crashMembers(member)
		cluster.writeKeys(members[4], 10)
	}
	crashMembers(members[2:]...)
	for range 2 {
		startMembers(members[:4]...)
		cluster.writeKeys(members[0], 10)
		cluster.expectAllKeys(members[:4]...)
		crashMembers(members[:4]...)
	}
}

func TestFourCopiedDisksOfFiveLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.rollBackFourTogether(func(member *testMember) func() { return saveDirectory(t, member.config.DataDirectory) })
	members[0].expectWaiting("a copy")
	members[4].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

// rollBackFourTogether launches the first four members with the disks of one earlier moment. Only the fifth has the later keys.
func (c *testCluster) rollBackFourTogether(saveDisk func(*testMember) (restore func())) {
	crashMembers(c.members...)
	var restores []func()
	for _, member := range c.members[:4] {
		restores = append(restores, saveDisk(member))
	}
	startMembers(c.members...)
	c.writeKeys(c.members[4], 10)
	crashMembers(c.members...)
	for index, restore := range restores {
		restore()
		c.members[index].launch()
	}
}

func TestTwoVolumeSnapshotsOfFiveLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	var restores []func()
	for _, member := range members[:2] {
		member.stop()
		restores = append(restores, saveVolumeSnapshot(member))
		startMembers(member)
	}
	cluster.writeUntilProgressIsKnown(members[3], members[0])
	crashMembers(members[3:]...)
	cluster.writeKeys(members[2], 10)
	crashMembers(members[:3]...)
	for index, restore := range restores {
		restore()
		members[index].launch()
		members[index+3].launch()
	}
	members[4].expectWaiting("knows that it reached")
	members[2].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

// runCollector reports position to members until the test ends, as a collector does that has outlived them.
func (c *testCluster) runCollector(position *pb.StorePosition, members ...*testMember) {
	config := c.issueCredentials(pki.RoleCollector, "collector").ClientConfig(pki.Identity{Role: pki.RoleController})
	var goroutines sync.WaitGroup
	c.t.Cleanup(goroutines.Wait)
	for _, member := range members {
		goroutines.Go(func() {
			for contexttime.Sleep(c.t.Context(), 200*time.Millisecond) {
				if connection, err := (&tls.Dialer{Config: config}).DialContext(c.t.Context(), "tcp", member.config.ClientAddress); err == nil {
					_, _ = protodelim.MarshalTo(connection, &pb.CollectorReport{StorePosition: position}) // The next connection repeats it.
					connection.Close()
				}
			}
		})
	}
}

func TestFourVolumeSnapshotsLoseNoWriteWhileACollectorRuns(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.rollBackFourTogether(saveVolumeSnapshot)
	cluster.runCollector(members[4].server.GetStorePosition(), members[:4]...)
	members[0].expectWaiting("a collector knows that the store reached")
	members[4].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

func TestFourOfFiveResumeWhileCollectorsRun(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.writeKeys(members[4], 10)
	crashMembers(members...)
	position := members[4].server.GetStorePosition()
	cluster.runCollector(position, members[:4]...)
	cluster.runCollector(&pb.StorePosition{ClusterId: position.GetClusterId() + 1, Term: position.GetTerm() + 1}, members[:4]...)
	startMembers(members[:4]...)
	cluster.expectAllKeys(members[:4]...)
}

func TestFourVolumeSnapshotsOfOneMomentLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.rollBackFourTogether(saveVolumeSnapshot)
	waitUntilReady(members[:4]...)
	client := members[0].server.NewClient()
	defer client.Close()
	keyCount := countKeys(t, client)
	expectedfailure.Run(t, "volume snapshots of one moment cannot be told from a power loss while the only current member is down and no collector has kept running", func(t testing.TB) {
		if keyCount != cluster.keyCount {
			t.Errorf("the cluster has %d keys, expected %d", keyCount, cluster.keyCount)
		}
	})
}
