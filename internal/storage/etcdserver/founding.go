package etcdserver

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
)

const (
	// foundingFileName exists in the data directory from before etcd creates its files for a new cluster until they are complete.
	foundingFileName = "founding"
	// foundingTerm is the term of the entries that add the initial members. It has no leader, and so no write.
	foundingTerm = 1
)

// founding is the decision to form a new cluster. Only the listed processes may act on it, because
// only they are known never to have run as a member.
type founding struct {
	ClusterToken   string            `json:"cluster_token"`
	InitialCluster map[string]string `json:"initial_cluster"`
	ProcessIDs     []string          `json:"process_ids"`
}

// decideFounding forms a cluster only if every known controller answers with an empty disk, and an operator asks for it.
// A quorum of empty disks is not enough: the member that does not answer may hold the only copy of the data.
// One member decides, so that members with different observations cannot form two clusters.
func decideFounding(seen observation) (admission, error) {
	if err := checkNoDataExists(seen); err != nil {
		return admission{}, err
	}
	initialCluster, err := findRequestedCluster(seen)
	if err != nil {
		return admission{}, err
	}
	if firstName := slices.Min(slices.Collect(maps.Keys(initialCluster))); firstName != seen.self.Name {
		return admission{}, fmt.Errorf("all disks are empty; waiting for %s to form the cluster", firstName)
	}
	processIDs := []string{seen.self.ProcessID}
	for _, peer := range seen.peers {
		if _, isInitial := initialCluster[peer.Name]; isInitial {
			processIDs = append(processIDs, peer.ProcessID)
		}
	}
	return admission{founding: &founding{ClusterToken: seen.self.ProcessID, InitialCluster: initialCluster, ProcessIDs: processIDs}}, nil
}

// checkNoDataExists returns nil if every controller that an answer names has answered, and none can have a write.
func checkNoDataExists(seen observation) error {
	reports := append([]report{seen.self}, seen.peers...)
	absentNames := slices.Collect(maps.Keys(seen.initialCluster))
	for _, member := range reports {
		if member.Disk.IsRemoved {
			if err := checkRemovedController(seen, member); err != nil {
				return err
			}
			continue
		}
		absentNames = slices.AppendSeq(absentNames, maps.Keys(member.InitialCluster))
		for _, other := range member.Disk.Members {
			absentNames = append(absentNames, other.Name)
		}
	}
	if names := listAbsentClaimants(seen); len(names) > 0 {
		return fmt.Errorf("the disk is empty, and %v contacted the controllers as members of an existing cluster but do not answer; start them, or restart the empty controllers if that cluster is gone", names)
	}
	if names := seen.listUnanswered(absentNames); len(names) > 0 {
		return fmt.Errorf("the disk is empty and no answering member has data; a new cluster forms only when all initial members answer (missing: %v)", names)
	}
	for _, member := range reports {
		// Files that a newer version wrote or that cannot be read now may be the only copy of the data.
		if member.Disk.IsDamaged {
			return fmt.Errorf("the disk of %s is damaged and no member has data; repair it, or empty its data directory to form a new cluster", member.Name)
		}
		if member.HasLeader || member.Disk.Last.Term > foundingTerm {
			return fmt.Errorf("%s has data", member.Name)
		}
	}
	if slices.ContainsFunc(reports, func(member report) bool { return member.IsDiscovering }) {
		return errDiscovering
	}
	return nil
}

var errDiscovering = fmt.Errorf("listening for %s for members that the configuration and the disk do not name", discoveryPeriod)

// beginFounding clears what an interrupted founding has left, and records that etcd's files are incomplete.
func beginFounding(dataDirectory string) error {
	if err := setAsideMemberDirectory(dataDirectory); err != nil {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(dataDirectory, foundingFileName), nil, 0o600)
}

func isFounding(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, foundingFileName))
	return err == nil
}

// endFounding makes unusable files count as damage. It precedes the member's first answer to a client.
func endFounding(dataDirectory string) error {
	if err := os.Remove(filepath.Join(dataDirectory, foundingFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(dataDirectory)
}
