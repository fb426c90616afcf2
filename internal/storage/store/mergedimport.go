package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrMergeOutdated is returned by ImportMerge if the caller must merge again.
var ErrMergeOutdated = table.ErrMergeOutdated

// ImportMerge writes merge, which was made from base, as a new generation, and then makes that the inventory in one write. The caller
// has pinned the revision of base. Updates of other sources that end meanwhile are kept. RemoveUnusedGenerations removes what it
// replaces or leaves unfinished.
func (s *Store) ImportMerge(ctx context.Context, base *Inventory, merge *table.Merge) error {
	defer s.inventoryChangeCount.Add(1)
	head, err := s.stageGeneration(ctx, merge.Buckets, merge.Counts)
	if err != nil {
		return err
	}
	stateKey := layout.FormatGenerationKey(head.GetGeneration())
	isStaging := kv.CompareValue(stateKey, generationStaging)
	replay := &updateReplay{merge: merge, replayed: base}
	for attemptCount := 1; ; attemptCount++ {
		startTime := time.Now()
		current, err := s.ReadInventory(ctx)
		if err != nil {
			return err
		}
		switch {
		case current.head.GetGeneration() != base.head.GetGeneration():
			err = ErrMergeOutdated
		case attemptCount > maxCommitAttemptCount:
			err = errImportOvertaken
		default:
			err = s.replayUpdates(ctx, replay, head, current)
		}
		if err != nil {
			return errors.Join(err, s.removeGeneration(ctx, head.GetGeneration(), isStaging))
		}
		operations := []clientv3.Op{
			clientv3.OpPut(layout.InventoryKey, layout.EncodeMessage(head)), clientv3.OpPut(stateKey, generationComplete),
			clientv3.OpDelete(formatReplayKey(head)), clientv3.OpDelete(layout.UpdatePauseKey),
		}
		if current.headModRevision != 0 {
			operations = append(operations, clientv3.OpPut(layout.FormatGenerationKey(base.head.GetGeneration()), generationAbandoned))
		}
		response, err := s.WriteIf(ctx, kv.InteractiveWrite, []clientv3.Cmp{isStaging, kv.CompareUnchanged(layout.InventoryKey, current.headModRevision)},
			operations, clientv3.OpGet(stateKey))
		if err != nil || response.GetSucceeded() {
			return err
		}
		switch string(kv.GetValue(response.Responses[0])) {
		case generationComplete: // An earlier attempt of this write succeeded.
			return nil
		case generationStaging:
		default:
			return errImportAbandoned
		}
		// Steady updates would void every attempt. A pause helps once the replay has caught up, or if it does not by itself.
		if duration := time.Since(startTime); duration < minUpdatePause/2 || attemptCount >= maxUnpausedAttemptCount {
			if err := s.requestUpdatePause(ctx, pauseFactor*duration); err != nil {
				return err
			}
		}
	}
}

const (
	maxUnpausedAttemptCount = 5
	maxCommitAttemptCount   = 20
	// A pause must cover its own request and the next attempt, so it is pauseFactor times as long as the last attempt.
	pauseFactor = 3
)

var errImportOvertaken = fmt.Errorf("%w: updates of the inventory overtook %d attempts of this controller to commit the import; "+
	"nothing was imported, so try a controller with a faster disk or network", ErrUnavailable, maxCommitAttemptCount)

// updateReplay applies the updates that end during an import to its staged generation.
type updateReplay struct {
	merge *table.Merge
	// staged is the generation with the updates up to replayed.
	replayed   *Inventory
	staged     *table.View
	writeCount int
}

// replayUpdates advances r to current, and adds the change of the counts to head.
func (s *Store) replayUpdates(ctx context.Context, r *updateReplay, head *pb.StoredInventory, current *Inventory) error {
	if current.headModRevision == r.replayed.headModRevision {
		return nil
	}
	generation := current.head.GetGeneration()
	keys := layout.KeyRange{Start: layout.FormatBucketKey(generation, 0), End: layout.FormatBucketKey(generation, table.BucketCount)}
	response, err := s.Transact(ctx, kv.BulkRead,
		keys.NewGet(kv.AtRevision(current.source.revision, clientv3.WithKeysOnly(), clientv3.WithMinModRev(r.replayed.headModRevision+1))...))
	if err != nil {
		return fmt.Errorf("list the changed buckets: %w", err)
	}
	var changedIDs []table.BucketID
	for _, entry := range kv.GetKeyValues(response.Responses[0]) {
		changedIDs = append(changedIDs, table.BucketID(binary.BigEndian.Uint16(entry.Key[len(entry.Key)-2:])))
	}
	if r.staged == nil {
		r.staged = table.NewView(stagedSource{&bucketSource{store: s, generation: head.GetGeneration(), revision: current.source.revision}})
	}
	change, err := r.merge.ReplayUpdates(ctx, r.staged, r.replayed.View, current.View, changedIDs, s.getClusterTime())
	if err != nil {
		return err
	}
	addCounts(head, change.Counts)
	r.replayed = current
	writer := bulkWriter{send: func(operations []clientv3.Op, _ int) error { return s.writeReplay(ctx, r, head, operations) }}
	for id, bucket := range change.Buckets {
		if err := writer.addValues(layout.KeyValue{Key: layout.FormatBucketKey(head.GetGeneration(), id), Value: string(layout.Compress(bucket))}); err != nil {
			return err
		}
	}
	return writer.flush()
}

// formatReplayKey returns the key that counts the writes of an updateReplay to the staged generation of head. Each write to that
// generation depends on the count, so that a late copy of a request cannot replace a newer bucket.
func formatReplayKey(head *pb.StoredInventory) string {
	return layout.FormatBucketKey(head.GetGeneration(), table.BucketCount)
}

func (s *Store) writeReplay(ctx context.Context, r *updateReplay, head *pb.StoredInventory, operations []clientv3.Op) error {
	stateKey, countKey := layout.FormatGenerationKey(head.GetGeneration()), formatReplayKey(head)
	isNext := kv.CompareAbsent(countKey)
	if r.writeCount > 0 {
		isNext = kv.CompareValue(countKey, strconv.Itoa(r.writeCount))
	}
	r.writeCount++
	count := strconv.Itoa(r.writeCount)
	response, err := s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{kv.CompareValue(stateKey, generationStaging), isNext},
		append(operations, clientv3.OpPut(stateKey, generationStaging), clientv3.OpPut(countKey, count)), clientv3.OpGet(countKey))
	if err != nil || response.GetSucceeded() || string(kv.GetValue(response.Responses[0])) == count {
		return err
	}
	return errImportAbandoned
}

// stagedSource reads a generation that is not the inventory yet, so it bypasses the store's cache.
type stagedSource struct{ *bucketSource }

// ReadBuckets implements table.BucketSource.
func (s stagedSource) ReadBuckets(ctx context.Context, ids ...table.BucketID) ([][]byte, error) {
	buckets := make([][]byte, len(ids))
	for index, id := range ids {
		if err := s.ScanBuckets(ctx, id, id+1, func(_ table.BucketID, bucket []byte) error {
			buckets[index] = bucket
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return buckets, nil
}
