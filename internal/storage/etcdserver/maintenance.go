package etcdserver

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

const (
	promotionInterval = 250 * time.Millisecond
	storageInterval   = 2 * time.Second
	taskTimeout       = 5 * time.Second
)

// storageStatus is the size of one member's database.
type storageStatus struct {
	IsNearQuota          bool `json:"is_near_quota"`
	NeedsDefragmentation bool `json:"needs_defragmentation"`
	IsDefragmenting      bool `json:"is_defragmenting"`
}

// getStorageStatus asks for defragmentation only if the file size threatens the quota: etcd reuses
// free pages, and defragmentation blocks the member's reads and writes.
func (s *Server) getStorageStatus(etcd *etcdserver.EtcdServer) storageStatus {
	// The backend is locked during defragmentation.
	if s.isDefragmenting.Load() {
		return storageStatus{IsDefragmenting: true}
	}
	fileBytes, usedBytes, quotaBytes := etcd.Backend().Size(), etcd.Backend().SizeInUse(), s.config.QuotaBytes
	status := storageStatus{IsNearQuota: fileBytes > quotaBytes/10*9}
	status.NeedsDefragmentation = fileBytes > quotaBytes/4*3 && fileBytes-usedBytes > quotaBytes/5
	// Freed pages count as used until the next write, and under the alarm there may be none.
	if fileBytes > quotaBytes/2 && len(listAlarms(etcd, etcdserverpb.AlarmType_NOSPACE)) > 0 && getCompactedRevision(etcd) != s.defragmentedRevision.Load() {
		status.NeedsDefragmentation = true
	}
	return status
}

// getCompactedRevision returns the revision of the last compaction that has finished.
func getCompactedRevision(etcd *etcdserver.EtcdServer) int64 {
	transaction := etcd.Backend().ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	revision, _ := mvcc.UnsafeReadFinishedCompact(transaction)
	return revision
}

func (s *Server) serveStatus(writer http.ResponseWriter, _ *http.Request) error {
	running := s.getRunning()
	if running == nil {
		return errNotRunning
	}
	return json.NewEncoder(writer).Encode(s.getStorageStatus(running.etcd))
}

func (s *Server) serveDefragment(http.ResponseWriter, *http.Request) error {
	running := s.getRunning()
	if running == nil {
		return errNotRunning
	}
	s.startDefragmentation(running.etcd)
	return nil
}

func (s *Server) startDefragmentation(etcd *etcdserver.EtcdServer) {
	if !s.isDefragmenting.CompareAndSwap(false, true) {
		return
	}
	etcd.GoAttach(func() {
		defer s.isDefragmenting.Store(false)
		s.defragmentedRevision.Store(getCompactedRevision(etcd))
		startTime, previousBytes := time.Now(), etcd.Backend().Size()
		if err := etcd.Defragment(); err != nil {
			s.config.Logger.Error("cannot defragment the database", "error", err)
			return
		}
		s.config.Logger.Info("defragmented the database", "previous_bytes", previousBytes, "bytes", etcd.Backend().Size(), "duration", time.Since(startTime))
	})
}

// runMaintenance does the periodic work of the leader, until ctx ends.
func (s *Server) runMaintenance(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	promotionTicks, storageTicks := time.Tick(promotionInterval), time.Tick(storageInterval)
	for {
		var task func(context.Context, *etcdserver.EtcdServer) error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-promotionTicks:
			task = s.promoteLearners
		case <-storageTicks:
			task = s.reclaimStorage
		}
		if etcd.Leader() != etcd.MemberID() {
			continue
		}
		taskContext, cancel := context.WithTimeout(ctx, taskTimeout)
		if err := task(taskContext, etcd); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("store maintenance failed and will be retried", "error", err)
		}
		cancel()
	}
}

func (s *Server) promoteLearners(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for _, member := range listConfiguredMembers(etcd) {
		if !member.IsLearner {
			continue
		}
		if _, err := etcd.PromoteMember(ctx, member.ID); err == nil {
			s.config.Logger.Info("promoted a learner", "member", member.Name)
		} else if !errors.Is(err, etcderrors.ErrLearnerNotReady) {
			return err
		}
	}
	return nil
}

// reclaimStorage defragments one member at a time, and never the leader of several members.
func (s *Server) reclaimStorage(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	members := slices.DeleteFunc(s.ListMembers(ctx), func(member MemberStatus) bool { return !member.IsReachable })
	if slices.ContainsFunc(members, func(member MemberStatus) bool { return member.storage.IsDefragmenting }) {
		return nil
	}
	var successorID uint64
	for _, member := range members {
		if member.ID == uint64(etcd.MemberID()) {
			continue
		}
		if member.storage.NeedsDefragmentation {
			return s.peers.call(ctx, member.PeerAddress, defragmentPath, nil, ignoreBody)
		}
		if !member.IsLearner {
			successorID = member.ID
		}
	}
	switch {
	case !s.getStorageStatus(etcd).NeedsDefragmentation:
		return s.clearSpaceAlarms(ctx, etcd, members)
	case successorID != 0:
		return etcd.MoveLeader(ctx, uint64(etcd.MemberID()), successorID)
	default:
		s.startDefragmentation(etcd)
		return nil
	}
}

// clearSpaceAlarms lets writes resume when every member is below its quota again. etcd itself
// refuses writes until an operator clears the alarm.
func (s *Server) clearSpaceAlarms(ctx context.Context, etcd *etcdserver.EtcdServer, members []MemberStatus) error {
	if slices.ContainsFunc(members, func(member MemberStatus) bool { return member.storage.IsNearQuota }) {
		return nil
	}
	for _, alarm := range listAlarms(etcd, etcdserverpb.AlarmType_NOSPACE) {
		if err := clearAlarm(ctx, etcd, alarm); err != nil {
			return err
		}
		s.config.Logger.Info("the database is below its quota again; writes resume")
	}
	return nil
}
