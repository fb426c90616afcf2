package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The states of a generation. Only a staging generation can become the current one.
const (
	generationStaging   = "staging"
	generationComplete  = "complete"
	generationAbandoned = "abandoned"
)

var errImportAbandoned = fmt.Errorf("%w: the import stalled and was abandoned", ErrUnavailable)

// bucketsPerDelete keeps each delete short, because etcd applies nothing else meanwhile.
const bucketsPerDelete = 512

// importWriterCount lets compression and commits overlap. Each writer delays an acknowledgement by up to one request.
const importWriterCount = 3

// bulkWriter collects puts into requests of about kv.BulkWriteBytes.
type bulkWriter struct {
	send      func(operations []clientv3.Op, byteCount int) error
	values    []layout.KeyValue
	byteCount int
}

func (w *bulkWriter) addValues(values ...layout.KeyValue) error {
	for _, entry := range values {
		size := len(entry.Key) + len(entry.Value)
		if w.byteCount+size > kv.BulkWriteBytes || len(w.values) == 16*kv.MaxNestedOperationCount {
			if err := w.flush(); err != nil {
				return err
			}
		}
		w.values = append(w.values, entry)
		w.byteCount += size
	}
	return nil
}

func (w *bulkWriter) flush() error {
	if len(w.values) == 0 {
		return nil
	}
	operations, byteCount := kv.NewPuts(w.values)
	w.values, w.byteCount = w.values[:0], 0
	return w.send(operations, byteCount)
}

// EstimateImportBytes returns about the least that buckets take in the store, from a sample of them.
func EstimateImportBytes(buckets *table.Buckets) (byteCount int64, err error) {
	const sampleInterval = 16
	var sampledBytes, compressedBytes int64
	for id := table.BucketID(0); id < table.BucketCount; id += sampleInterval {
		bucket, err := buckets.Read(id)
		if err != nil {
			return 0, err
		}
		if len(bucket) > 0 {
			sampledBytes, compressedBytes = sampledBytes+int64(len(bucket)), compressedBytes+int64(len(layout.Compress(bucket)))
		}
	}
	return int64(float64(buckets.TotalBytes()) * float64(compressedBytes) / float64(max(sampledBytes, 1))), nil
}

// stageGeneration writes buckets as a new generation, and returns its head. It returns ErrNoSpace, and removes what it has written,
// as soon as the rest would take the space of the running traces.
func (s *Store) stageGeneration(ctx context.Context, buckets *table.Buckets, counts table.Counts) (*pb.StoredInventory, error) {
	head := &pb.StoredInventory{Generation: rand.Uint64(), SwitchesId: rand.Uint64(), WriteId: rand.Uint64()}
	addCounts(head, counts)
	stateKey := layout.FormatGenerationKey(head.Generation)
	// Each write also puts the state, which shows that the import is alive.
	writeStaged := func(ctx context.Context, operations []clientv3.Op) error {
		response, err := s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{kv.CompareValue(stateKey, generationStaging), kv.CompareAbsent(formatReplayKey(head))},
			append(operations, clientv3.OpPut(stateKey, generationStaging)))
		if err == nil && !response.GetSucceeded() {
			return errImportAbandoned
		}
		return err
	}
	_, err := s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{kv.CompareAbsent(stateKey)}, []clientv3.Op{clientv3.OpPut(stateKey, generationStaging)})
	if err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for firstID := range importWriterCount {
		group.Go(func() error {
			writer := bulkWriter{send: func(operations []clientv3.Op, byteCount int) error {
				release, err := s.reserveImport(groupContext, int64(byteCount))
				if err != nil {
					return err
				}
				defer release()
				return writeStaged(groupContext, operations)
			}}
			for id := table.BucketID(firstID); id < table.BucketCount; id += importWriterCount {
				bucket, err := buckets.Read(id)
				if err != nil {
					return err
				}
				if len(bucket) == 0 {
					continue
				}
				if err := writer.addValues(layout.KeyValue{Key: layout.FormatBucketKey(head.Generation, id), Value: string(layout.Compress(bucket))}); err != nil {
					return err
				}
			}
			return writer.flush()
		})
	}
	if err := group.Wait(); errors.Is(err, ErrNoSpace) {
		return nil, errors.Join(err, s.removeGeneration(ctx, head.Generation, kv.CompareValue(stateKey, generationStaging)))
	} else if err != nil {
		return nil, err
	}
	return head, nil
}

// ListInventoryValues returns the values that make the buckets of head's generation the inventory.
func ListInventoryValues(head *pb.StoredInventory) []layout.KeyValue {
	return []layout.KeyValue{
		{Key: layout.InventoryKey, Value: layout.EncodeMessage(head)},
		{Key: layout.FormatGenerationKey(head.GetGeneration()), Value: generationComplete},
	}
}

// RemoveUnusedGenerations removes the generations that have been replaced, and those of imports that have written
// nothing after idleRevision. It returns the current revision, for a later call.
func (s *Store) RemoveUnusedGenerations(ctx context.Context, idleRevision int64) (revision int64, err error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.InventoryKey), layout.NewPrefixRange(layout.GenerationPrefix).NewGet())
	if err != nil {
		return 0, err
	}
	var head pb.StoredInventory
	if err := layout.DecodeMessage(kv.GetValue(response.Responses[0]), &head); err != nil {
		return 0, err
	}
	for _, state := range kv.GetKeyValues(response.Responses[1]) {
		if kv.GetKeyValue(response.Responses[0]) == nil && string(state.Value) == generationComplete {
			return 0, fmt.Errorf("%w: key %q is missing although an inventory was stored", ErrDamaged, layout.InventoryKey)
		}
		generation := binary.BigEndian.Uint64(state.Key[len(layout.GenerationPrefix):])
		if generation == head.GetGeneration() || string(state.Value) == generationStaging && state.ModRevision > idleRevision {
			continue
		}
		if err := s.removeGeneration(ctx, generation, kv.CompareUnchanged(string(state.Key), state.ModRevision)); err != nil {
			return 0, fmt.Errorf("remove inventory generation %x: %w", generation, err)
		}
	}
	return response.Header.Revision, nil
}

// removeGeneration does nothing unless isUnused, a condition on the state of generation, holds.
func (s *Store) removeGeneration(ctx context.Context, generation uint64, isUnused clientv3.Cmp) error {
	stateKey := layout.FormatGenerationKey(generation)
	if s.GetRecentUsage().OutOfSpace { // etcd accepts only deletions, and has no other write that a long one could delay.
		_, err := s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{isUnused},
			[]clientv3.Op{layout.NewPrefixRange(layout.BucketPrefix + layout.EncodeUint64(generation)).NewDelete(), clientv3.OpDelete(stateKey)})
		return err
	}
	if _, err := s.WriteIf(ctx, kv.BulkWrite, []clientv3.Cmp{isUnused}, []clientv3.Op{clientv3.OpPut(stateKey, generationAbandoned)}); err != nil {
		return err
	}
	isAbandoned := []clientv3.Cmp{kv.CompareValue(stateKey, generationAbandoned)}
	for first := table.BucketID(0); first < table.BucketCount; first += bucketsPerDelete {
		buckets := layout.KeyRange{Start: layout.FormatBucketKey(generation, first), End: layout.FormatBucketKey(generation, first+bucketsPerDelete)}
		if response, err := s.WriteIf(ctx, kv.BulkWrite, isAbandoned, []clientv3.Op{buckets.NewDelete()}); !response.GetSucceeded() {
			return err
		}
	}
	_, err := s.WriteIf(ctx, kv.BulkWrite, isAbandoned, []clientv3.Op{clientv3.OpDelete(stateKey)})
	return err
}
