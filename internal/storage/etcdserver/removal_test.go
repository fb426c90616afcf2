package etcdserver

import (
	"errors"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// startClusterWithAddedMember returns two founders, and a third member that their initial cluster does not name.
func startClusterWithAddedMember(t *testing.T) (founders []*testMember, added *testMember) {
	cluster, founders := startTestCluster(t, 2)
	return founders, cluster.addMember(founders[0])
}

func (m *testMember) removeMember(removed *testMember) {
	name := removed.config.getName()
	testrequire.WaitUntil(m.t, testTimeout, name+" is removed", func() bool {
		err := m.server.RemoveMember(m.t.Context(), name, func() error { return nil })
		return err == nil || strings.Contains(err.Error(), "no member has name")
	})
}

// replaceCluster forms a new cluster of founders, as before a restore.
func replaceCluster(founders []*testMember) {
	crashMembers(founders...)
	for _, member := range founders {
		member.eraseDisk()
	}
	formCluster(founders...)
}

// getSplitAfterContact starts removed, and returns CheckSplit of a founder that has answered it.
func getSplitAfterContact(founders []*testMember, removed *testMember) error {
	removed.launch()
	removed.expectWaiting("belongs to cluster")
	return errors.Join(founders[0].server.CheckSplit(), founders[1].server.CheckSplit())
}

func TestRemovedControllerDoesNotStopNewCluster(t *testing.T) {
	founders, removed := startClusterWithAddedMember(t)
	founders[0].removeMember(removed)
	removed.cancel = nil
	if err := <-removed.result; !errors.Is(err, ErrRemoved) {
		t.Fatalf("Run returned %v, expected %v", err, ErrRemoved)
	}
	replaceCluster(founders)
	testrequire.NoError(t, getSplitAfterContact(founders, removed))
	replaceCluster(founders)
}

func TestControllerLearnsOfRemovalAtItsNextStart(t *testing.T) {
	founders, removed := startClusterWithAddedMember(t)
	removed.stop()
	founders[0].removeMember(removed)
	removed.launch()
	removed.expectWaiting("because it was removed")
	removed.stop()
	replaceCluster(founders)
	testrequire.NoError(t, getSplitAfterContact(founders, removed))
}

func TestControllerThatMissedItsRemovalDoesNotStopNewCluster(t *testing.T) {
	founders, removed := startClusterWithAddedMember(t)
	removed.stop()
	founders[0].removeMember(removed)
	replaceCluster(founders)
	err := getSplitAfterContact(founders, removed)
	for _, founder := range founders {
		founder.server.SetRestoreCheck(func() bool { return true })
		testrequire.NoError(t, founder.server.CheckSplit())
	}
	expectedfailure.Run(t, "a controller that missed its removal stops a new cluster until a backup has been restored into that", func(t testing.TB) {
		if err != nil {
			t.Errorf("CheckSplit returned %v, expected nil", err)
		}
	})
}
