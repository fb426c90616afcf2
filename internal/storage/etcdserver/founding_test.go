package etcdserver

import (
	"context"
	"crypto/tls"
	"io"
	"maps"
	"os"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// addMember adds and starts a member whose initial cluster is the current one. The others keep theirs, unless
// it names only existing, which is then restarted as the manual says.
func (c *testCluster) addMember(existing *testMember) *testMember {
	added := c.defineMember()
	added.launch()
	if len(existing.config.InitialCluster) == 1 {
		existing.stop()
		existing.config.InitialCluster = maps.Clone(c.addresses)
		startMembers(existing)
	}
	testrequire.WaitUntil(c.t, testTimeout, "the member is added", func() bool {
		return existing.server.AddMember(c.t.Context(), added.config.getName(), added.config.PeerListenAddress) == nil
	})
	waitUntilReady(added)
	return added
}

// startAlone starts m, whose initial cluster has been cut to itself by mistake. The result undoes the mistake.
func (m *testMember) startAlone() (restoreConfig func()) {
	initialCluster := m.config.InitialCluster
	m.config.InitialCluster = map[string]string{m.config.getName(): m.config.PeerListenAddress}
	startMembers(m)
	return func() { m.config.InitialCluster = initialCluster }
}

func TestFounderJoinsGrownCluster(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	restoreOldDisk := saveOldDisk(founder)
	added := []*testMember{cluster.addMember(founder), cluster.addMember(founder)}
	for _, damageDisk := range []func(){founder.eraseDisk, restoreOldDisk} {
		// The others run.
		cluster.writeKeys(founder, 10)
		founder.stop()
		damageDisk()
		startMembers(founder)
		cluster.expectAllKeys(founder)

		// The others wait in the disk guard.
		crashMembers(cluster.members...)
		damageDisk()
		startMembers(added[0], added[1], founder)
		cluster.expectAllKeys(founder)

		// The others are down.
		crashMembers(cluster.members...)
		damageDisk()
		founder.launch()
		founder.expectWaiting("[c1]")
		founder.stop()

		// A founder that runs alone is noticed once another returns.
		restoreConfig := founder.startAlone()
		added[0].launch()
		testrequire.WaitUntil(t, testTimeout, "the founder reports a split", func() bool { return founder.server.CheckSplit() != nil })
		founder.stop()
		founder.eraseDisk()
		restoreConfig()
		startMembers(added[1], founder)
		waitUntilReady(added[0])
		cluster.expectAllKeys(cluster.members...)
		for _, member := range cluster.members {
			testrequire.NoError(t, member.server.CheckSplit())
		}
	}
}

func TestOldFounderWaitsForAbsentCaller(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	restoreOldDisk := saveOldDisk(founder)
	added := []*testMember{cluster.addMember(founder), cluster.addMember(founder)}
	cluster.writeKeys(founder, 10)
	crashMembers(cluster.members...)
	restoreOldDisk()
	added[0].launch()
	founder.launch()
	founder.expectWaiting("1 of the required 2")
	added[0].stop()
	founder.expectWaiting("[c1] contacted")
	startMembers(added...)
	waitUntilReady(founder)
	cluster.expectAllKeys(cluster.members...)
}

func TestSecondClusterClosesAndRefusesCollectors(t *testing.T) {
	cluster := newTestCluster(t, 1)
	founder := cluster.members[0]
	founder.config.ServeCollector = func(connection *tls.Conn) {
		defer connection.Close()
		_, _ = io.Copy(connection, connection)
	}
	startMembers(founder)
	added := cluster.addMember(founder)
	crashMembers(cluster.members...)
	founder.eraseDisk()
	founder.startAlone()
	config := cluster.issueCredentials(pki.RoleCollector, "collector").ClientConfig(pki.Identity{Role: pki.RoleController})
	connection, err := tls.Dial("tcp", founder.config.ClientAddress, config)
	testrequire.NoError(t, err)
	defer connection.Close()
	exchangeByte := func() error {
		if _, err := connection.Write([]byte{0}); err != nil {
			return err
		}
		_, err := connection.Read(make([]byte, 1))
		return err
	}
	testrequire.NoError(t, exchangeByte())
	added.launch()
	testrequire.WaitUntil(t, testTimeout, "the collector's connection is closed", func() bool { return exchangeByte() != nil })
	if second, err := tls.Dial("tcp", founder.config.ClientAddress, config); err == nil {
		second.Close()
		t.Error("the founder accepted a collector during the split, expected a refusal")
	}
}

func TestSplitOfOldDiskOutlastsTheCaller(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	founder := members[0]
	restoreOldDisk := saveOldDisk(founder)
	added := cluster.addMember(founder)
	crashMembers(cluster.members...)
	restoreOldDisk()
	founder.startAlone()
	added.launch()
	testrequire.WaitUntil(t, testTimeout, "the founder reports a split", func() bool { return founder.server.CheckSplit() != nil })
	added.stop()
	time.Sleep(splitTimeout + time.Second)
	if founder.server.CheckSplit() == nil {
		t.Error("CheckSplit returned nil after the caller had stopped, expected an error")
	}
}

func TestEmptyFoundersWaitForAddedMember(t *testing.T) {
	cluster, founders := startTestCluster(t, 2)
	added := cluster.addMember(founders[0])
	cluster.writeKeys(added, 10)
	crashMembers(founders...)
	for _, member := range founders {
		member.eraseDisk()
		member.launch()
	}
	founders[0].expectWaiting("1 of the required 2")
	added.stop()
	founders[0].expectWaiting("[c2] contacted")
	added.launch()
	founders[0].vouch()
	waitUntilReady(cluster.members...)
	cluster.expectAllKeys(cluster.members...)
}

func TestFoundingResumesAfterPartialFiles(t *testing.T) {
	cluster := newTestCluster(t, 3)
	directory := cluster.members[0].config.DataDirectory
	testrequire.NoError(t, beginFounding(directory))
	testrequire.NoError(t, os.MkdirAll(datadir.ToSnapDir(directory), 0o700))
	formCluster(cluster.members...)
	if isFounding(directory) {
		t.Fatalf("%s has the file %s, expected a ready member to have removed it", directory, foundingFileName)
	}
}

func TestFoundingResumesAfterOnlyFounderStarted(t *testing.T) {
	cluster := newTestCluster(t, 3)
	founder := cluster.members[0]
	server, err := New(founder.config)
	testrequire.NoError(t, err)
	testrequire.NoError(t, beginFounding(founder.config.DataDirectory))
	etcd, err := server.startEtcd(context.Background(), &founding{ClusterToken: "token"})
	testrequire.NoError(t, err)
	testrequire.WaitUntil(t, testTimeout, "the initial members are in the log", func() bool {
		tail, err := readLogTail(datadir.ToWALDir(founder.config.DataDirectory), 0)
		return err == nil && tail.hardState.GetCommit() == 3
	})
	etcd.HardStop()
	startMembers(cluster.members...)
	cluster.writeKeys(founder, 1)
	cluster.expectAllKeys(cluster.members...)
}
