package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	testTimeout   = 60 * time.Second
	testKeyPrefix = "key/"
)

// newLoopbackHost returns a random loopback address, so that concurrent tests can use equal ports.
func newLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

type testMember struct {
	t      *testing.T
	config Config
	server *Server
	cancel context.CancelFunc
	result chan error
	// diskDelay is added to each write of the disk probe, in nanoseconds.
	diskDelay atomic.Int64
}

type testCluster struct {
	t         *testing.T
	authority *pki.Authority
	addresses map[string]string
	members   []*testMember
	keyCount  int
}

// newTestCluster returns members that have not been started.
func newTestCluster(t *testing.T, memberCount int) *testCluster {
	t.Parallel()
	authority, err := pki.NewAuthority(0)
	testrequire.NoError(t, err)
	cluster := &testCluster{t: t, authority: authority, addresses: map[string]string{}}
	for range memberCount {
		cluster.defineMember()
	}
	for _, member := range cluster.members {
		member.config.InitialCluster = maps.Clone(cluster.addresses)
	}
	return cluster
}

func startTestCluster(t *testing.T, memberCount int) (*testCluster, []*testMember) {
	cluster := newTestCluster(t, memberCount)
	formCluster(cluster.members...)
	return cluster, cluster.members
}

func (c *testCluster) issueCredentials(role pki.Role, name string) *pki.Credentials {
	issued, err := c.authority.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: name}})
	testrequire.NoError(c.t, err)
	directory := c.t.TempDir()
	testrequire.NoError(c.t, issued.WriteDirectory(directory))
	credentials, err := pki.LoadCredentials(directory, role)
	testrequire.NoError(c.t, err)
	return credentials
}

func (c *testCluster) defineMember() *testMember {
	name, host := fmt.Sprintf("c%d", len(c.members)), newLoopbackHost()
	c.addresses[name] = host + ":7002"
	member := &testMember{t: c.t, config: Config{
		Credentials:       c.issueCredentials(pki.RoleController, name),
		DataDirectory:     c.t.TempDir(),
		ClientAddress:     host + ":7001",
		PeerListenAddress: c.addresses[name],
		InitialCluster:    maps.Clone(c.addresses),
		QuotaBytes:        DefaultQuotaBytes,
		HistoryRetention:  DefaultHistoryRetention,
		Logger:            slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("member", name),
	}}
	c.members = append(c.members, member)
	c.t.Cleanup(member.stop)
	return member
}

// launch starts the member without waiting for it.
func (m *testMember) launch() {
	server, err := New(m.config)
	testrequire.NoError(m.t, err)
	server.diskProbe.syncFile = func(*os.File) error {
		time.Sleep(time.Duration(m.diskDelay.Load()))
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	m.server, m.cancel, m.result = server, cancel, result
	go func() { result <- server.Run(ctx) }()
}

func startMembers(members ...*testMember) {
	for _, member := range members {
		member.launch()
	}
	waitUntilReady(members...)
}

// formCluster starts members, which have no data, as a new cluster.
func formCluster(members ...*testMember) {
	for _, member := range members {
		member.launch()
	}
	members[len(members)-1].initializeCluster()
	waitUntilReady(members...)
}

func (m *testMember) initializeCluster() (isNew bool) {
	ctx, cancel := context.WithTimeout(m.t.Context(), testTimeout)
	defer cancel()
	isNew, err := InitializeCluster(ctx, m.config.Credentials, m.config.PeerListenAddress)
	testrequire.NoError(m.t, err)
	return isNew
}

func waitUntilReady(members ...*testMember) {
	for _, member := range members {
		select {
		case <-member.server.Ready():
		case err := <-member.result:
			member.cancel = nil
			member.t.Fatalf("%s ended before it was ready: %v", member.config.getName(), err)
		case <-time.After(testTimeout):
			member.t.Fatalf("%s is not ready after %s: %s", member.config.getName(), testTimeout, member.server.WaitReason())
		}
	}
}

func (m *testMember) stop() {
	if m.cancel != nil {
		m.cancel()
		m.cancel = nil
		testrequire.NoError(m.t, <-m.result)
	}
}

// crashMembers stops etcd without a transfer of leadership.
func crashMembers(members ...*testMember) {
	for _, member := range members {
		member.server.getRunning().etcd.PauseSending()
	}
	for _, member := range members {
		member.cancel()
		member.cancel = nil
		member.server.getRunning().etcd.HardStop()
		if err := <-member.result; !errors.Is(err, ErrRemoved) { // A race between the two stops can report a removal.
			testrequire.NoError(member.t, err)
		}
	}
}

// expectWaiting checks that the guard gives the expected reason, and that etcd then stays stopped
// for longer than an election takes.
func (m *testMember) expectWaiting(expectedReason string) {
	m.t.Helper()
	testrequire.WaitUntil(m.t, testTimeout, fmt.Sprintf("the reason contains %q", expectedReason), func() bool { return strings.Contains(m.server.WaitReason(), expectedReason) })
	time.Sleep(3 * electionTimeout)
	if m.server.getRunning() != nil {
		m.t.Fatalf("%s started etcd, expected it to wait", m.config.getName())
	}
}

func (m *testMember) isLeader() bool {
	etcd := m.server.getRunning().etcd
	return etcd.Leader() == etcd.MemberID()
}

func (m *testMember) vouch() {
	testrequire.WaitUntil(m.t, testTimeout, "the vouch request succeeds", func() bool {
		return Vouch(m.t.Context(), m.config.Credentials, m.config.PeerListenAddress) == nil
	})
}

// saveDirectory copies directory, and returns a function that restores that copy.
func saveDirectory(t *testing.T, directory string) (restore func()) {
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	testrequire.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	return func() {
		testrequire.NoError(t, os.RemoveAll(directory))
		testrequire.NoError(t, os.CopyFS(directory, os.DirFS(copyDirectory)))
	}
}

func (m *testMember) eraseDisk() { testrequire.NoError(m.t, os.RemoveAll(m.config.DataDirectory)) }

// retryRequest repeats request through elections, which drop proposals.
func retryRequest(t *testing.T, request func(context.Context) error) {
	t.Helper()
	testrequire.WaitUntil(t, testTimeout, "the request succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return request(ctx) == nil
	})
}

func putKeys(t *testing.T, client *clientv3.Client, firstIndex, keyCount int) {
	for index := firstIndex; index < firstIndex+keyCount; index++ {
		retryRequest(t, func(ctx context.Context) error {
			_, err := client.Put(ctx, fmt.Sprint(testKeyPrefix, index), "value")
			return err
		})
	}
}

func countKeys(t *testing.T, client *clientv3.Client) (keyCount int) {
	retryRequest(t, func(ctx context.Context) error {
		response, err := client.Get(ctx, testKeyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil {
			keyCount = int(response.Count)
		}
		return err
	})
	return keyCount
}

func (c *testCluster) writeKeys(member *testMember, keyCount int) {
	client := member.server.NewClient()
	defer client.Close()
	putKeys(c.t, client, c.keyCount, keyCount)
	c.keyCount += keyCount
}

// expectAllKeys checks that each of members holds every acknowledged key.
func (c *testCluster) expectAllKeys(members ...*testMember) {
	c.t.Helper()
	for _, member := range members {
		client := member.server.NewClient()
		keyCount := countKeys(c.t, client)
		client.Close()
		if keyCount != c.keyCount {
			c.t.Fatalf("%s has %d keys, expected %d", member.config.getName(), keyCount, c.keyCount)
		}
	}
}
