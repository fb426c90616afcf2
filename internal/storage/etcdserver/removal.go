package etcdserver

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

// getRemovalPath returns the file that records the member's removal, which may never reach its log. It is in the member
// directory, so that it is replaced with the log when the controller is added again.
func getRemovalPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "removed")
}

func hasRemovalFile(dataDirectory string) bool {
	_, err := os.Stat(getRemovalPath(dataDirectory))
	return err == nil
}

// hasCommittedRemoval takes the members of the database, which has applied only committed changes.
func hasCommittedRemoval(state diskState, appliedMembers []Member) bool {
	isOwner := func(member Member) bool { return member.ID == state.MemberID }
	// A log that ends in foundingTerm may not have added its owner yet.
	return state.Last.Term > foundingTerm && !slices.ContainsFunc(state.Members, isOwner) &&
		(state.Commit >= state.Last.Index || !slices.ContainsFunc(appliedMembers, isOwner))
}

// recordRemoval only logs a failure: without the file, the disk counts as that of a member, and other controllers wait.
func (s *Server) recordRemoval() {
	if err := atomicfile.WriteBytes(getRemovalPath(s.config.DataDirectory), nil, 0o600); err != nil {
		s.config.Logger.Error("cannot record that this controller was removed", "error", err)
	}
}

// discardRemovedDisks returns seen.peers without the logs of removed controllers whose cluster no other answering disk
// belongs to. Such a log lacks every write since the removal, so it must neither be adopted nor stop a new cluster.
func discardRemovedDisks(seen observation) []report {
	peers := slices.Clone(seen.peers)
	for index, peer := range peers {
		isSameCluster := func(other report) bool { return !other.Disk.IsRemoved && other.Disk.ClusterID == peer.Disk.ClusterID }
		if peer.Disk.IsRemoved && !isSameCluster(seen.self) && !slices.ContainsFunc(seen.peers, isSameCluster) {
			peers[index] = report{Name: peer.Name, Callers: peer.Callers, Disk: diskState{IsRemoved: true, Members: peer.Disk.Members}}
		}
	}
	return peers
}

// checkRemovedController returns nil if a cluster may form beside removed, whose former peers may still have the data.
func checkRemovedController(seen observation, removed report) error {
	if _, isInitial := seen.initialCluster[removed.Name]; isInitial {
		return fmt.Errorf("%s has the disk of a removed member; drop it from --initial-cluster, or empty its data directory", removed.Name)
	}
	for _, member := range removed.Disk.Members {
		if !seen.hasAnswered(member.Name) {
			return fmt.Errorf("the removed controller %s names %s, which does not answer and may have data; start %[2]s, or stop %[1]s if that cluster is gone", removed.Name, member.Name)
		}
	}
	return nil
}
