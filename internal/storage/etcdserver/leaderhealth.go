package etcdserver

import (
	"context"
	"errors"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// Raft keeps a leader for as long as its heartbeats arrive, which are small and touch no disk. The followers therefore
// replace a leader that a quorum of them finds degraded. See journal/degraded-leader.md.
const (
	leaderCheckInterval = 100 * time.Millisecond
	transferTimeout     = 750 * time.Millisecond
	// maxIsolationTime covers the probe from which another follower learns of the quorum, and an election.
	maxIsolationTime = 3 * time.Second
)

// runLeaderChecks ends with ctx.
func (s *Server) runLeaderChecks(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for contexttime.Sleep(ctx, leaderCheckInterval) {
		leaderID := etcd.Lead()
		fault := s.health.getFault(leaderID)
		if fault == noFault {
			continue
		}
		if successorID := s.health.findSuccessor(uint64(etcd.MemberID()), leaderID, len(listVoters(etcd))); successorID != 0 {
			s.config.Logger.Warn("replacing the leader of the store", "leader_id", types.ID(leaderID), "reason", fault)
			s.replaceLeader(ctx, etcd, leaderID, successorID, fault)
		}
	}
	return ctx.Err()
}

// replaceLeader tries a transfer, which interrupts no write for long, but needs a successor with the leader's whole log.
// Otherwise it discards the leader's messages, so that the followers hold an election without it.
func (s *Server) replaceLeader(ctx context.Context, etcd *etcdserver.EtcdServer, leaderID, successorID uint64, fault peerFault) {
	if fault == slowDiskFault {
		transferContext, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		if successorID == uint64(etcd.MemberID()) {
			_ = etcd.MoveLeader(transferContext, leaderID, successorID) // It fails only by its timeout.
		}
		if waitForOtherLeader(transferContext, etcd, leaderID) {
			return
		}
	}
	if !s.isolateLeader(ctx, etcd, leaderID) { // If the followers cannot elect one of themselves, the old leader serves between the attempts.
		contexttime.Sleep(ctx, maxIsolationTime)
	}
}

// isolateLeader discards the messages from and to leaderID until there is another leader, or for maxIsolationTime.
func (s *Server) isolateLeader(ctx context.Context, etcd *etcdserver.EtcdServer, leaderID uint64) (isReplaced bool) {
	s.isolatedID.Store(leaderID)
	defer s.isolatedID.Store(0)
	etcd.CutPeer(types.ID(leaderID))
	defer etcd.MendPeer(types.ID(leaderID))
	ctx, cancel := context.WithTimeout(ctx, maxIsolationTime)
	defer cancel()
	return waitForOtherLeader(ctx, etcd, leaderID)
}

// isFromIsolatedLeader reports whether request has Raft messages that isolateLeader must discard. CutPeer covers only streams.
func (s *Server) isFromIsolatedLeader(request *http.Request, sender caller) bool {
	return request.Method == http.MethodPost && sender.MemberID != 0 && sender.MemberID == s.isolatedID.Load()
}

// waitForOtherLeader reports whether a member other than leaderID has become the leader before ctx ended.
func waitForOtherLeader(ctx context.Context, etcd *etcdserver.EtcdServer, leaderID uint64) bool {
	for {
		if currentID := etcd.Lead(); currentID != leaderID && currentID != 0 {
			return true
		}
		if !contexttime.Sleep(ctx, heartbeatInterval) {
			return false
		}
	}
}

// CheckWritePath returns an error if this member can read, but its writes are lost with the large packets on their way to a
// quorum. Ready must be closed.
func (s *Server) CheckWritePath() error {
	etcd := s.getRunning().etcd
	if leaderID := etcd.Leader(); leaderID != etcd.MemberID() {
		if s.health.getFault(uint64(leaderID)) == timeoutFault {
			return errors.New("large messages between this controller and the leader of the store time out; check the MTU of the path")
		}
		return nil
	}
	voters, reachedCount := listVoters(etcd), 0
	for _, voter := range voters {
		if s.health.getFault(voter.ID) != timeoutFault {
			reachedCount++
		}
	}
	if reachedCount <= len(voters)/2 {
		return errors.New("large messages between this leader of the store and most other controllers time out; check the MTU of the paths")
	}
	return nil
}
