package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestPortsAdmitOnlyTheirRoles(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	clientAddress, peerAddress := members[0].config.ClientAddress, members[0].config.PeerListenAddress
	for _, test := range []struct {
		role       pki.Role
		address    string
		isAccepted bool
	}{
		{pki.RoleController, clientAddress, true}, {pki.RoleCollector, clientAddress, false}, {pki.RoleAgent, clientAddress, false},
		{pki.RoleController, peerAddress, true}, {pki.RoleCollector, peerAddress, false}, {pki.RoleAgent, peerAddress, false},
	} {
		config := cluster.issueCredentials(test.role, "caller").ClientConfig(pki.Identity{Role: pki.RoleController})
		config.NextProtos = []string{"h2"}
		connection, err := tls.Dial("tcp", test.address, config)
		testrequire.NoError(t, err)
		// In TLS 1.3 the client learns of a refusal at its first read. Both servers send an
		// accepted client at least one byte after this request.
		_, _ = io.WriteString(connection, "GET /version HTTP/1.0\r\n\r\n")
		_, err = connection.Read(make([]byte, 1))
		connection.Close()
		if (err == nil) != test.isAccepted {
			t.Errorf("role %s at %s: read returned %v, expected acceptance = %t", test.role, test.address, err, test.isAccepted)
		}
	}
}

func TestMembersAreReplacedWhileWriting(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	survivor := members[0]
	cluster.writeKeys(survivor, 20)

	added := cluster.defineMember()
	added.launch()
	added.expectWaiting("hoptrace member add c3")
	for range 2 {
		testrequire.NoError(t, survivor.server.AddMember(t.Context(), "c3", added.config.PeerListenAddress))
	}
	cluster.writeKeys(survivor, 20)
	waitUntilReady(added)
	if err := survivor.server.AddMember(t.Context(), "c4", added.config.PeerListenAddress); !errors.Is(err, ErrInvalidChange) {
		t.Fatalf("adding a second member at one address returned %v, expected ErrInvalidChange", err)
	}

	testrequire.NoError(t, survivor.server.RemoveMember(t.Context(), "c1", func() error { return nil }))
	if err := <-members[1].result; !errors.Is(err, ErrRemoved) {
		t.Fatalf("the removed member returned %v, expected ErrRemoved", err)
	}
	cluster.writeKeys(survivor, 20)
	members[1].launch()
	members[1].expectWaiting("c1 is not a member")

	// The survivor's initial cluster does not name the added member.
	crashMembers(survivor, members[2], added)
	startMembers(survivor, members[2], added)

	// The disk of c1 has its previous member ID.
	testrequire.NoError(t, added.server.AddMember(t.Context(), "c1", members[1].config.PeerListenAddress))
	waitUntilReady(members[1])
	cluster.expectAllKeys(cluster.members...)
	for _, status := range added.server.ListMembers(t.Context()) {
		if status.IsLearner {
			t.Errorf("%s is a learner, expected a voter", status.Name)
		}
	}
}

func TestWritesResumeAfterQuotaIsExhausted(t *testing.T) {
	cluster := newTestCluster(t, 3)
	for _, member := range cluster.members {
		member.config.QuotaBytes = 4 << 20
		// etcd starts its compactor in NewServer, and panics if a compaction is due before Start.
		member.config.HistoryRetention = 5 * time.Second
	}
	formCluster(cluster.members...)
	cluster.writeKeys(cluster.members[0], 10)
	client := cluster.members[0].server.NewClient()
	defer client.Close()
	fillerCount := 0
	testrequire.WaitUntil(t, testTimeout, "the quota is exhausted", func() bool {
		fillerCount++
		_, err := client.Put(t.Context(), fmt.Sprint("filler/", fillerCount), strings.Repeat("x", 100<<10))
		return errors.Is(err, rpctypes.ErrNoSpace)
	})
	// The barrier entry must commit while writes are refused.
	cluster.members[1].stop()
	startMembers(cluster.members[1])

	retryRequest(t, func(ctx context.Context) error {
		_, err := client.Delete(ctx, "filler/", clientv3.WithPrefix())
		return err
	})
	cluster.writeKeys(cluster.members[0], 10)
	cluster.expectAllKeys(cluster.members...)
	for _, member := range cluster.members {
		testrequire.WaitUntil(t, testTimeout, member.config.getName()+" is defragmented", func() bool { return member.server.getRunning().etcd.Backend().Size() < 1<<20 })
	}
}

func TestStalledHandshakeDoesNotDelayTheExit(t *testing.T) {
	_, members := startTestCluster(t, 1)
	stalled, err := net.Dial("tcp", members[0].config.ClientAddress)
	testrequire.NoError(t, err)
	defer stalled.Close()
	// Connections are accepted in order, so this handshake shows that the first has begun.
	completed, err := tls.Dial("tcp", members[0].config.ClientAddress, members[0].config.Credentials.ClientConfig(pki.Identity{Role: pki.RoleController}))
	testrequire.NoError(t, errors.Join(err, completed.Close()))
	members[0].cancel()
	testrequire.WaitUntil(t, testTimeout, "the member has stopped", func() bool { return len(members[0].result) > 0 })
}
