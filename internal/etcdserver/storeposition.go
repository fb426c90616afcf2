package etcdserver

import (
	"fmt"
	"sync"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// GetStorePosition returns the entry that this member has applied last. Disks that are rolled back together look like
// those after a power loss, so each collector keeps this position for the disk guard. Ready must be closed.
func (s *Server) GetStorePosition() *pb.StorePosition {
	etcd := s.getRunning().etcd
	term := etcd.Term() // It is read first, so that it is not that of an entry after the index.
	return &pb.StorePosition{ClusterId: uint64(etcd.Cluster().ID()), Term: term, Index: etcd.AppliedIndex()}
}

// positionTracker holds the latest result of GetStorePosition that collectors have returned. It is safe for concurrent use.
type positionTracker struct {
	mutex  sync.Mutex // Guards latest.
	latest logPosition
}

func (p *positionTracker) recordPosition(position logPosition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position.compare(p.latest) > 0 {
		p.latest = position
	}
}

func (p *positionTracker) getLatest() logPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// checkCollectorPositions returns an error if a collector knows of a committed entry that the log of newest lacks, or may
// not have connected yet.
func checkCollectorPositions(seen observation, newest report) error {
	for _, member := range append([]report{seen.self}, seen.peers...) {
		if member.CollectorPosition.compare(newest.Disk.Last) > 0 {
			return fmt.Errorf("the newest log ends at %s, but a collector knows that the store reached %s", newest.Disk.Last, member.CollectorPosition)
		}
	}
	if seen.self.IsDiscovering {
		return fmt.Errorf("collectors have not had %s to report how far the store has reached", discoveryPeriod)
	}
	return nil
}
