package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

const (
	// maxHistoryLength covers the writes of several seconds at the highest rate.
	maxHistoryLength = 2048
	// maxMissedWriteCount bounds the earlier heads that one reader fetches from etcd's history.
	maxMissedWriteCount = 256
)

// InventoryVersion numbers the states of the inventory that one Store has seen, from 1 on. Unlike a revision, it also grows
// with a restore.
type InventoryVersion int64

// inventoryHistory knows which buckets the recent writes have changed. Whoever first meets a new head extends it, so no
// reader waits for a watch. See journal/live-inventory.md.
type inventoryHistory struct {
	// changeVersions has the latest version that may have changed each bucket. It is set before that version is returned.
	changeVersions [table.BucketCount]atomic.Int64
	// extensionSlot is held while heads are read and appended.
	extensionSlot chan struct{}

	mutex sync.RWMutex // Guards the fields below.
	// writes has consecutive writes, the latest last.
	writes        []inventoryWrite
	latestVersion InventoryVersion
	// extended is closed and replaced when writes grows.
	extended chan struct{}
}

type inventoryWrite struct {
	writeID     uint64
	modRevision int64
	// isDescribed is false if the write may have changed anything.
	isDescribed bool
	subjects    []table.Subject
	updateIDs   []uint64
}

func (w inventoryWrite) isHead(head *inventoryHead) bool {
	return w.writeID == head.stored.GetWriteId() && w.modRevision == head.modRevision
}

// isUnchanged reports whether bucket id is known to be the same in two versions. Version 0 equals none.
func (h *inventoryHistory) isUnchanged(id table.BucketID, a, b InventoryVersion) bool {
	earlier := min(a, b)
	return earlier > 0 && (a == b || InventoryVersion(h.changeVersions[id].Load()) <= earlier)
}

// lookUpVersion returns 0 if h lacks head.
func (h *inventoryHistory) lookUpVersion(head *inventoryHead) InventoryVersion {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for index, write := range slices.Backward(h.writes) {
		if write.isHead(head) {
			return h.latestVersion - InventoryVersion(len(h.writes)-1-index)
		} else if write.modRevision < head.modRevision {
			break
		}
	}
	return 0
}

// findVersion returns head with its version. If head can be neither found nor appended, it returns the current head.
func (h *inventoryHistory) findVersion(ctx context.Context, s *Store, head *inventoryHead) (*inventoryHead, InventoryVersion, error) {
	if version := h.lookUpVersion(head); version != 0 {
		return head, version, nil
	}
	release, err := kv.AcquireSlot(ctx, h.extensionSlot)
	if err != nil {
		return nil, 0, err
	}
	defer release()
	if version := h.lookUpVersion(head); version != 0 {
		return head, version, nil
	}
	if version := h.extendTo(ctx, s, head); version != 0 {
		return head, version, nil
	}
	return h.extendToCurrent(ctx, s)
}

// synchronize makes the current head the latest version, even if the store has been rolled back to an earlier one.
func (h *inventoryHistory) synchronize(ctx context.Context, s *Store) (*inventoryHead, error) {
	release, err := kv.AcquireSlot(ctx, h.extensionSlot)
	if err != nil {
		return nil, err
	}
	defer release()
	head, _, err := h.extendToCurrent(ctx, s)
	return head, err
}

// extendToCurrent starts a new history if the writes since the latest version cannot be read. The caller holds extensionSlot.
func (h *inventoryHistory) extendToCurrent(ctx context.Context, s *Store) (*inventoryHead, InventoryVersion, error) {
	head, err := s.readHead(ctx)
	if err != nil {
		return nil, 0, err
	}
	if version := h.extendTo(ctx, s, head); version != 0 {
		return head, version, nil
	}
	if ctx.Err() != nil {
		return nil, 0, kv.WrapContextError(ctx)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writes = nil
	h.appendLocked(head)
	return head, h.latestVersion, nil
}

// extendTo appends the writes after the latest version up to head, and returns the version of head. It returns 0 if head does
// not follow the latest version, or the writes between them cannot be read. The caller holds extensionSlot.
func (h *inventoryHistory) extendTo(ctx context.Context, s *Store, head *inventoryHead) InventoryVersion {
	if len(h.writes) == 0 {
		return 0
	}
	latest := h.writes[len(h.writes)-1]
	var missed []*inventoryHead
	for !latest.isHead(head) {
		if head.modRevision <= latest.modRevision || len(missed) == maxMissedWriteCount {
			return 0
		}
		missed = append(missed, head)
		if isDescribed(head, latest.writeID) {
			break
		}
		response, err := s.Read(ctx, clientv3.OpGet(layout.InventoryKey, kv.AtRevision(head.modRevision-1)...))
		if err == nil {
			head, err = decodeHead(kv.GetKeyValue(response.Responses[0]), head.modRevision-1)
		}
		if err != nil {
			return 0
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, appended := range slices.Backward(missed) {
		h.appendLocked(appended)
	}
	return h.latestVersion
}

// isDescribed reports whether head says how it differs from the write with previousID.
func isDescribed(head *inventoryHead, previousID uint64) bool {
	change := head.stored.GetChange()
	return change != nil && change.GetWriteId() == head.stored.GetWriteId() && change.GetPreviousWriteId() == previousID
}

func (h *inventoryHistory) appendLocked(head *inventoryHead) {
	h.latestVersion++
	write := inventoryWrite{writeID: head.stored.GetWriteId(), modRevision: head.modRevision}
	if write.isDescribed = len(h.writes) > 0 && isDescribed(head, h.writes[len(h.writes)-1].writeID); write.isDescribed {
		change := head.stored.GetChange()
		write.subjects, write.updateIDs = change.GetSubjects(), change.GetUpdateIds()
		for _, id := range change.GetBucketIds() {
			h.changeVersions[id%uint32(table.BucketCount)].Store(int64(h.latestVersion))
		}
	} else {
		for id := range h.changeVersions {
			h.changeVersions[id].Store(int64(h.latestVersion))
		}
	}
	h.writes = append(h.writes[max(0, len(h.writes)+1-maxHistoryLength):], write)
	close(h.extended)
	h.extended = make(chan struct{})
}

// getLatest returns the revision of the latest write, or -1 if h is empty, and a channel that the next write closes.
func (h *inventoryHistory) getLatest() (modRevision int64, extended <-chan struct{}) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if len(h.writes) == 0 {
		return -1, h.extended
	}
	return h.writes[len(h.writes)-1].modRevision, h.extended
}

// findUpdate reports whether a write after sinceRevision has settled the update with id. isKnown is false if h begins later.
func (h *inventoryHistory) findUpdate(id uint64, sinceRevision int64) (isSettled, isKnown bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, write := range slices.Backward(h.writes) {
		if write.modRevision <= sinceRevision {
			return false, true
		}
		if slices.Contains(write.updateIDs, id) {
			return true, true
		}
	}
	return false, false
}

// InventoryChanges is what the writes up to Version have touched.
type InventoryChanges struct {
	Version InventoryVersion
	// IsUnbounded is set if anything may have changed, as with an import.
	IsUnbounded bool
	Subjects    []table.Subject
}

// ListInventoryChanges returns the changes after since from memory. It may lag a change by some milliseconds.
func (s *Store) ListInventoryChanges(since InventoryVersion) InventoryChanges {
	h := &s.history
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	firstIndex := len(h.writes) - int(h.latestVersion-since)
	changes := InventoryChanges{Version: h.latestVersion, IsUnbounded: firstIndex < 0}
	for _, write := range h.writes[max(firstIndex, 0):] {
		changes.IsUnbounded, changes.Subjects = changes.IsUnbounded || !write.isDescribed, append(changes.Subjects, write.subjects...)
	}
	return changes
}
