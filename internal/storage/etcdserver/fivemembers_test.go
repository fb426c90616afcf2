package etcdserver

import (
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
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

func TestFourOfFiveResumeAfterAPowerLossAndAVouch(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	// Two logs are behind, but not old.
	for _, member := range members[:2] {
		crashMembers(member)
		cluster.writeKeys(members[4], 10)
	}
	crashMembers(members[2:]...)
	for range 2 {
		for _, member := range members[:4] {
			member.launch()
		}
		members[0].expectWaiting("[c4] may have the only copy")
		for _, member := range members[:3] {
			member.vouch()
		}
		waitUntilReady(members[:4]...)
		cluster.writeKeys(members[0], 10)
		cluster.expectAllKeys(members[:4]...)
		crashMembers(members[:4]...)
	}
}

func TestFourCopiedDisksOfFiveLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.rollBackFourTogether(func(member *testMember) func() { return saveDirectory(t, member.config.DataDirectory) })
	members[0].expectWaiting("[c4] may have the only copy")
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
	crashMembers(members[3:]...)
	cluster.writeKeys(members[2], 10)
	crashMembers(members[:3]...)
	for index, restore := range restores {
		restore()
		members[index].launch()
		members[index+3].launch()
	}
	members[4].expectWaiting("[c2] may have the only copy")
	members[2].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

func TestFourVolumeSnapshotsOfOneMomentLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.rollBackFourTogether(saveVolumeSnapshot)
	members[0].expectWaiting("[c4] may have the only copy")
	members[4].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}
