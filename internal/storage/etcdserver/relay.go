package etcdserver

import (
	"context"
	"errors"
	"io"
	"net/http"
)

// maxRelayedBytes exceeds the largest update of the inventory that the API accepts.
const maxRelayedBytes = 9 << 20

var errNoLeaderHandler = errors.New("this controller has not opened the store")

type leaderHandler = func(ctx context.Context, request []byte) ([]byte, error)

// SetLeaderHandler sets the function that answers SendToLeader while the sender takes this member for the leader.
func (s *Server) SetLeaderHandler(handle leaderHandler) { s.leaderHandler.Store(&handle) }

// SendToLeader returns the answer of the leader's handler. It fails without a leader or another member. ctx must have a
// deadline, and Ready must be closed.
func (s *Server) SendToLeader(ctx context.Context, request []byte) ([]byte, error) {
	etcd := s.getRunning().etcd
	leader := etcd.Cluster().Member(etcd.Leader())
	switch {
	case leader == nil || len(etcd.Cluster().Members()) == 1:
		return nil, errors.New("the store has no leader, or only one member")
	case leader.ID == etcd.MemberID():
		return s.callLeaderHandler(ctx, request)
	}
	return s.peers.exchange(ctx, convertMember(leader).PeerAddress, relayPath, request)
}

func (s *Server) callLeaderHandler(ctx context.Context, request []byte) ([]byte, error) {
	if handle := s.leaderHandler.Load(); handle != nil {
		return (*handle)(ctx, request)
	}
	return nil, errNoLeaderHandler
}

func (s *Server) serveRelay(writer http.ResponseWriter, request *http.Request) error {
	content, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRelayedBytes))
	if err == nil {
		content, err = s.callLeaderHandler(request.Context(), content)
	}
	if err == nil {
		_, err = writer.Write(content)
	}
	return err
}
