package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const guardRetryInterval = 50 * time.Millisecond

// runGuard returns when the disk may be given to etcd, or when ctx ends. The result is non-nil if
// this process takes part in forming the cluster.
func (s *Server) runGuard(ctx context.Context) (*founding, error) {
	contacts := map[string]string{} // Peer address to member name.
	var fenceTerm uint64
	var newestSeen report
	for {
		seen := observation{self: s.getOfflineReport(), initialCluster: s.config.InitialCluster, fenceTerm: fenceTerm, isVouched: s.isVouched.Load()}
		seen.peers = s.collectReports(ctx, contacts, seen)
		for _, peer := range seen.peers {
			if peer.Disk.ClusterID == seen.self.Disk.ClusterID && peer.Disk.Last.compare(newestSeen.Disk.Last) > 0 {
				newestSeen = peer
			}
			if peer.IsCallerRemoved && !seen.self.Disk.IsRemoved {
				s.recordRemoval()
				s.loadDisk()
				seen.self.Disk = s.disk.Load().state
			}
		}
		seen.newestSeen = newestSeen
		decision, err := decideAdmission(seen)
		if err == nil {
			err = s.prepareDisk(ctx, decision)
		}
		if err == nil {
			return decision.founding, nil
		}
		if fence, isFence := errors.AsType[fenceError](err); isFence {
			fenceTerm = fence.term
		}
		s.setWaitReason(err)
		if !contexttime.Sleep(ctx, guardRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// collectReports asks every contact, and every controller that its own report or an answer names, in parallel. It returns
// at the first barrier, so that an unreachable member does not delay a restart.
func (s *Server) collectReports(ctx context.Context, contacts map[string]string, seen observation) []report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	answers := make(chan *report)
	requested := map[string]bool{}
	pendingCount := 0
	requestReports := func(source report) {
		for _, member := range source.Disk.Members {
			contacts[member.PeerAddress] = member.Name
		}
		for _, sender := range source.Callers {
			contacts[sender.PeerAddress] = sender.Name
		}
		for name, address := range source.InitialCluster {
			contacts[address] = name
		}
		for address, name := range contacts {
			if requested[address] || name == seen.self.Name {
				continue
			}
			requested[address] = true
			pendingCount++
			go func() {
				answer := s.requestReport(ctx, address, seen)
				answers <- answer
				// While a paused member prolongs the round, a member that starts must still learn of this one.
				for answer == nil && contexttime.Sleep(ctx, redialInterval) {
					answer = s.requestReport(ctx, address, seen)
				}
			}()
		}
	}
	reports := map[string]report{}
	for requestReports(seen.self); pendingCount > 0; pendingCount-- {
		answer := <-answers
		if answer == nil || answer.Name == seen.self.Name {
			continue
		}
		reports[answer.Name] = *answer
		if answer.HasBarrier {
			cancel()
		}
		requestReports(*answer)
	}
	result := make([]report, 0, len(reports))
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		result = append(result, reports[name])
	}
	return result
}

// requestReport returns nil if the member does not answer.
func (s *Server) requestReport(ctx context.Context, address string, seen observation) *report {
	request := reportRequest{caller: caller{Name: seen.self.Name, PeerAddress: seen.initialCluster[seen.self.Name]}, FenceTerm: seen.fenceTerm}
	if slices.ContainsFunc(seen.self.Disk.Members, func(member Member) bool { return member.PeerAddress == address }) {
		request.ClusterID, request.MemberID, request.IsRemoved = seen.self.Disk.ClusterID, seen.self.Disk.MemberID, seen.self.Disk.IsRemoved
	}
	answer, err := s.peers.getReport(ctx, address, request)
	if err != nil {
		s.config.Logger.Debug("a member did not answer the disk guard", "address", address, "error", err)
		return nil
	}
	return &answer
}

func (s *Server) prepareDisk(ctx context.Context, decision admission) error {
	if decision.founding == nil {
		return s.repairDisk(ctx, decision)
	}
	if !maps.Equal(decision.founding.InitialCluster, s.config.InitialCluster) {
		return fmt.Errorf("the initial cluster is %v, but the cluster was formed with %v", s.config.InitialCluster, decision.founding.InitialCluster)
	}
	return beginFounding(s.config.DataDirectory)
}
