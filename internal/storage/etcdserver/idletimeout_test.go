package etcdserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// serveSilently takes the peer address of member, which is not running. It answers no request with pathPrefix, and closes
// the returned channel when a caller has given up on one.
func serveSilently(t *testing.T, member *testMember, pathPrefix string) <-chan struct{} {
	listener, err := net.Listen("tcp", member.config.PeerListenAddress)
	testrequire.NoError(t, err)
	abandoned := make(chan struct{})
	closeAbandoned := sync.OnceFunc(func() { close(abandoned) })
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, pathPrefix) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		<-request.Context().Done()
		closeAbandoned()
	})}
	credentials := member.config.Credentials
	go func() {
		_ = server.Serve(credentials.NewListener(listener, credentials.ServerConfig(pki.RoleController)))
	}() // It fails after Close.
	t.Cleanup(func() { _ = server.Close() })
	return abandoned
}

func TestSilentRaftStreamIsClosed(t *testing.T) {
	_, members := startTestCluster(t, 3)
	members[2].stop()
	select {
	case <-serveSilently(t, members[2], rafthttp.RaftStreamPrefix):
	case <-time.After(time.Minute):
		t.Error("a stream without heartbeats is open after a minute, expected its end")
	}
}

func TestCopyFromASilentSourceFails(t *testing.T) {
	members := newTestCluster(t, 2).members
	serveSilently(t, members[1], databasePath)
	client, err := newPeerClient(members[0].config.Credentials, "")
	testrequire.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := client.copyDatabase(ctx, members[1].config.PeerListenAddress, io.Discard); !errors.Is(err, os.ErrDeadlineExceeded) || ctx.Err() != nil {
		t.Errorf("error = %v, expected the timeout of a read", err)
	}
}
