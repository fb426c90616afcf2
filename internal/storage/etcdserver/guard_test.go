package etcdserver

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// diskDamages are the ways in which a stopped member's disk can lose what it acknowledged.
var diskDamages = map[string]func(member *testMember, restoreOldDisk func()){
	"empty": func(member *testMember, _ func()) { member.eraseDisk() },
	"old":   func(_ *testMember, restoreOldDisk func()) { restoreOldDisk() },
	"no log": func(member *testMember, _ func()) {
		testrequire.NoError(member.t, os.RemoveAll(datadir.ToWALDir(member.config.DataDirectory)))
	},
	"truncated database": func(member *testMember, _ func()) {
		testrequire.NoError(member.t, os.Truncate(datadir.ToBackendFileName(member.config.DataDirectory), 8192))
	},
	"truncated log": func(member *testMember, _ func()) {
		testrequire.NoError(member.t, os.Truncate(findFirstSegment(member), 3001))
	},
}

func findFirstSegment(member *testMember) string {
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(member.config.DataDirectory), "*.wal"))
	testrequire.NoError(member.t, err)
	return paths[0]
}

// saveOldDisk restarts member, and returns a function that restores its disk as of that restart.
func saveOldDisk(member *testMember) (restore func()) {
	member.stop()
	restore = saveDirectory(member.t, member.config.DataDirectory)
	startMembers(member)
	return restore
}

func TestGuardKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	for name, damageDisk := range diskDamages {
		t.Run(name, func(t *testing.T) {
			cluster, members := startTestCluster(t, 3)
			survivor, damaged, lagging := members[0], members[1], members[2]
			cluster.writeKeys(survivor, 100)
			restoreOldDisk := saveOldDisk(damaged)
			lagging.stop()
			cluster.writeKeys(survivor, 100)
			crashMembers(survivor, damaged)
			damageDisk(damaged, restoreOldDisk)

			damaged.launch()
			lagging.launch()
			damaged.expectWaiting("missing: [c0]")
			if lagging.server.getRunning() != nil {
				t.Fatal("the lagging member started etcd, expected it to wait")
			}
			startMembers(survivor)
			waitUntilReady(damaged, lagging)
			cluster.expectAllKeys(members...)
		})
	}
}

// Plain etcd panics here with "tocommit out of range".
func TestDamagedFollowerRejoinsUnderSameLeader(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	for _, damageDisk := range diskDamages {
		follower, other := members[0], members[1]
		if follower.isLeader() {
			follower, other = other, follower
		}
		restoreOldDisk := saveOldDisk(follower)
		cluster.writeKeys(other, 20)
		crashMembers(follower)
		damageDisk(follower, restoreOldDisk)
		startMembers(follower)
		cluster.expectAllKeys(follower)
	}
}

func TestIntactDisksAreNotReplaced(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	for _, member := range members {
		cluster.writeKeys(member, 10)
		crashMembers(member)
		startMembers(member)
	}
	members[2].stop()
	cluster.writeKeys(members[0], 10)
	crashMembers(members[0], members[1])
	startMembers(members...)
	cluster.expectAllKeys(members...)
	for _, member := range members {
		if _, err := os.Stat(filepath.Join(member.config.DataDirectory, replacedDirectoryName)); err == nil {
			t.Errorf("%s copied a whole database, expected it to copy only log entries", member.config.getName())
		}
	}
}

// The source has itself started from a copy, so its log does not reach back to the old disk's.
func TestDiskOlderThanSourceLogIsReplaced(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	restoreOldDisk := saveOldDisk(members[2])
	cluster.writeKeys(members[0], 50)
	for _, member := range members[:2] {
		member.stop()
		member.eraseDisk()
		startMembers(member)
	}
	crashMembers(members...)
	restoreOldDisk()
	startMembers(members...)
	cluster.expectAllKeys(members...)
	if _, err := os.Stat(filepath.Join(members[2].config.DataDirectory, replacedDirectoryName)); err != nil {
		t.Fatalf("expected the old disk to be set aside: %v", err)
	}
}

func TestEmptyMajorityDoesNotFormSecondCluster(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	cluster.writeKeys(members[0], 10)
	cluster.expectAllKeys(members[2])
	crashMembers(members...)
	for _, member := range members[:2] {
		member.eraseDisk()
		member.launch()
	}
	members[0].expectWaiting("only when all initial members answer")
	members[2].launch()
	members[0].expectWaiting("1 of the required 2")

	members[0].vouch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

func TestVouchedMemberStillAdoptsNewestLog(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	restoreOldDisk := saveOldDisk(members[1])
	members[2].stop()
	cluster.writeKeys(members[0], 10)
	members[1].stop()
	restoreOldDisk()
	members[1].launch()
	members[1].expectWaiting("hoptrace member vouch")
	members[1].vouch()
	waitUntilReady(members[1])
	cluster.expectAllKeys(members[:2]...)
}

func TestFiveMembersNeedThreeOthers(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	cluster.writeKeys(members[0], 10)
	crashMembers(members[2:]...)
	members[2].eraseDisk()
	members[2].launch()
	members[2].expectWaiting("2 of the required 3")
	members[3].launch()
	members[2].expectWaiting("[c4] may have the only copy")
	members[2].vouch()
	waitUntilReady(members[2], members[3])
	for _, member := range members[:4] {
		crashMembers(member)
		startMembers(member)
	}
	cluster.expectAllKeys(members[:4]...)
}

// The four that return look exactly as they would after a power loss without the last writes.
func TestTwoOldDisksOfFiveLoseNoWrite(t *testing.T) {
	cluster, members := startTestCluster(t, 5)
	restoreFirst, restoreSecond := saveOldDisk(members[0]), saveOldDisk(members[1])
	members[3].stop()
	members[4].stop()
	cluster.writeKeys(members[2], 10)
	crashMembers(members[:3]...)
	restoreFirst()
	restoreSecond()
	for _, index := range []int{0, 1, 3, 4} {
		members[index].launch()
	}
	members[0].expectWaiting("[c2] may have the only copy")
	members[2].launch()
	waitUntilReady(members...)
	cluster.expectAllKeys(members...)
}

func TestSingleMemberRestarts(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	cluster.writeKeys(members[0], 10)
	crashMembers(members[0])
	startMembers(members[0])
	cluster.expectAllKeys(members[0])

	members[0].stop()
	diskDamages["no log"](members[0], nil)
	members[0].launch()
	members[0].expectWaiting("the disk of c0 is damaged")
}

func TestDiskOfAnotherClusterIsKept(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	crashMembers(members...)
	restoreForeignDisk := saveDirectory(t, members[0].config.DataDirectory)
	for _, member := range members {
		member.eraseDisk()
	}
	formCluster(members...)
	members[0].stop()
	restoreForeignDisk()
	members[0].launch()
	members[0].expectWaiting("belongs to cluster")
	cluster.writeKeys(members[1], 1)
}

func TestDataDirectoryIsLocked(t *testing.T) {
	_, members := startTestCluster(t, 1)
	second, err := New(members[0].config)
	testrequire.NoError(t, err)
	if err := second.Run(context.Background()); err == nil || !strings.Contains(err.Error(), "lock data directory") {
		t.Fatalf("Run returned %v, expected a lock error", err)
	}
}

// Without a quorum the member stays in the term that it starts in, so its log shows that term's vote.
func TestRestartedMemberCannotVoteTwiceInOneTerm(t *testing.T) {
	_, members := startTestCluster(t, 3)
	restoreOldDisk := saveOldDisk(members[0])
	for _, member := range members {
		if member.isLeader() {
			member.stop() // Starts a term that the old disk does not know.
			startMembers(member)
			break
		}
	}
	crashMembers(members...)
	restoreOldDisk()
	witnessDisk, err := readDisk(members[1].config.DataDirectory)
	testrequire.NoError(t, err)
	members[1].launch()
	members[0].launch()
	members[1].expectWaiting("missing: [c2]")
	members[0].vouch()
	testrequire.WaitUntil(t, testTimeout, "etcd starts", func() bool { return members[0].server.getRunning() != nil })

	tail, err := readLogTail(datadir.ToWALDir(members[0].config.DataDirectory), 0)
	testrequire.NoError(t, err)
	if state := tail.hardState; state.GetTerm() <= witnessDisk.state.Term || state.GetVote() != tail.metadata.GetNodeID() {
		t.Fatalf("hard state is %v, expected a term above %d with the vote spent on member %d", state, witnessDisk.state.Term, tail.metadata.GetNodeID())
	}
}
