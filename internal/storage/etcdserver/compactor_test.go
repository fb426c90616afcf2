package etcdserver

import (
	"context"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestCompactionThatIsDueDuringTheStartWaitsForIt(t *testing.T) {
	cluster := newTestCluster(t, 1)
	member := cluster.members[0]
	for range 3 {
		server, err := New(member.config)
		testrequire.NoError(t, err)
		server.config.HistoryRetention = time.Microsecond // It stands for a stall of the start.
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		member.server, member.cancel, member.result = server, cancel, result
		go func() { result <- server.Run(ctx) }()
		waitUntilReady(member)
		cluster.writeKeys(member, 2)
		etcd := server.getRunning().etcd
		testrequire.WaitUntil(t, testTimeout, "the history is compacted", func() bool { return etcd.KV().FirstRev() == etcd.KV().Rev() })
		member.stop()
	}
}
