// Package index finds archived traces by tag, idempotency key and filters, and groups them into incidents. An index is
// a Pebble database that is derived from the segments, and can be discarded at any time. See journal/archive-index.md.
package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	cacheBytes    = 24 << 20
	memTableBytes = 16 << 20
	// flushInterval bounds the operands that a read merges for one key.
	flushInterval = 30 * time.Second
)

// ErrStale is returned by a read of an index that is corrupt, closed, or belongs to another archive.
var ErrStale = errors.New("the index is being rebuilt")

// Index allows concurrent reads, and one goroutine that calls the other methods.
type Index struct {
	directory string
	logger    *slog.Logger
	isCorrupt atomic.Bool
	flushTime time.Time
	state     atomic.Pointer[pb.IndexState]

	mutex    sync.RWMutex // Guards database, which is nil while the index is closed. Reads hold it throughout.
	database *pebble.DB
}

// Open opens or creates the index in directory. One that cannot be opened is replaced by an empty one.
func Open(directory string, logger *slog.Logger) (*Index, error) {
	x := &Index{directory: directory, logger: logger}
	if err := x.openDatabase(); err != nil {
		logger.Warn("the archive's index is unusable, and is rebuilt", "directory", directory, "error", err)
		return x, x.Reset()
	}
	return x, nil
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...), "component", "pebble")
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...), "component", "pebble")
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}

func (x *Index) openDatabase() (err error) {
	// There are no Bloom filters: those of a large index exceed any fixed cache, and one is far larger than a block.
	options := &pebble.Options{
		Merger: merger, Logger: pebbleLogger{x.logger}, CacheSize: cacheBytes, MemTableSize: memTableBytes,
		FormatMajorVersion: pebble.FormatVirtualSSTables, MaxOpenFiles: 2000, L0StopWritesThreshold: 24,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			if !x.isCorrupt.Swap(true) {
				x.logger.Error("the archive's index is corrupt, and is rebuilt", "path", info.Path, "error", info.Details)
			}
		}},
	}
	if x.database, err = pebble.Open(x.directory, options); err != nil {
		return err
	}
	state := &pb.IndexState{}
	err = readValue(x.database, formatKey(stateKind), func(value []byte) error { return proto.Unmarshal(value, state) })
	x.state.Store(state)
	return err
}

// readValue calls decode if key exists.
func readValue(reader pebble.Reader, key []byte, decode func([]byte) error) error {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	return decode(value)
}

// Close waits for the reads in progress.
func (x *Index) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.closeLocked()
}

func (x *Index) closeLocked() {
	if x.database != nil {
		if err := x.database.Close(); err != nil {
			x.logger.Warn("cannot close the archive's index", "error", err)
		}
		x.database = nil
	}
}

// Reset empties the index. After an error NeedsReset is true.
func (x *Index) Reset() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.closeLocked()
	x.state.Store(&pb.IndexState{})
	err := os.RemoveAll(x.directory)
	if err == nil {
		err = x.openDatabase()
	}
	x.isCorrupt.Store(err != nil)
	return err
}

// NeedsReset reports whether a read or a compaction has met corrupt data.
func (x *Index) NeedsReset() bool { return x.isCorrupt.Load() }

// State returns the state of the last Add, which must not be modified. Any goroutine may call it.
func (x *Index) State() *pb.IndexState { return x.state.Load() }

// GetDiskBytes returns the size of the index. Any goroutine may call it.
func (x *Index) GetDiskBytes() int64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return 0
	}
	return int64(x.database.Metrics().DiskSpaceUsage())
}

// operands has the merged values that a batch adds, by key.
type operands map[string][]byte

func (o operands) add(key, value []byte) {
	if earlier, found := o[string(key)]; found {
		o[string(key)] = mergeFunctions[key[0]](earlier, value)
	} else {
		o[string(key)] = value
	}
}

// Add atomically stores state and summaries, which have verdicts and are not in the index yet.
func (x *Index) Add(summaries []*pb.TraceSummary, state *pb.IndexState) error {
	batch := x.database.NewBatch()
	defer batch.Close()
	// Writes to a batch without an index cannot fail.
	setMessage := func(key []byte, message proto.Message) error {
		value, err := proto.Marshal(message)
		_ = batch.Set(key, value, nil)
		return err
	}
	merged := operands{}
	var terms []uint64
	var losses []loss
	for _, summary := range summaries {
		tag := summary.GetTag()
		if err := setMessage(formatKey(rowKind, ^tag), summary); err != nil {
			return err
		}
		if hash := summary.GetIdempotencyHash(); len(hash) > 0 {
			_ = batch.Set(formatIdempotencyKey(hash), binary.BigEndian.AppendUint64(nil, tag), nil)
		}
		terms = appendTerms(terms[:0], summary)
		for _, term := range terms {
			merged.add(formatKey(postingsKind, term, ^(tag>>chunkShift)), binary.BigEndian.AppendUint16(nil, uint16(tag)))
		}
		for _, shift := range []uint64{chunkShift, groupShift} {
			merged.add(formatKey(boundsKind, shift, ^(tag>>shift)), getBounds(summary).encode())
		}
		losses = appendLosses(losses, summary)
	}
	addLosses(merged, losses)
	for _, key := range slices.Sorted(maps.Keys(merged)) { // Pebble inserts adjacent keys faster.
		_ = batch.Merge([]byte(key), merged[key], nil)
	}
	if err := setMessage(formatKey(stateKind), state); err != nil {
		return err
	}
	// A crash may lose the last batches, each together with its state.
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	x.state.Store(state)
	if time.Since(x.flushTime) < flushInterval {
		return nil
	}
	x.flushTime = time.Now()
	_, err := x.database.AsyncFlush()
	return err
}

func formatIdempotencyKey(hash []byte) []byte { return append([]byte{idempotencyKind}, hash...) }

// scanKeys passes the entries from start up to, and without, end to visit, which must not keep them.
func scanKeys(reader pebble.Reader, start, end []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// RemoveExpired frees the space of traces that have expired by head. Reads ignore them before that too. It removes at
// most one chunk, and returns false when nothing is left to remove.
func (x *Index) RemoveExpired(head *pb.ArchiveHead) (hasMore bool, err error) {
	batch := x.database.NewBatch()
	defer batch.Close()
	var oldestChunk uint64
	err = scanKeys(x.database, formatKey(boundsKind, chunkShift), formatKey(boundsKind, chunkShift+1), func(key, value []byte) error {
		if decodeBounds(value).maxPosition < head.GetStartPosition() {
			oldestChunk, hasMore = ^parseKey(key, 1), true
		}
		return nil
	})
	switch {
	case err != nil:
	case hasMore:
		err = x.deleteChunk(batch, oldestChunk)
	default:
		err = x.deleteLosses(batch, head.GetExpiredTime())
	}
	if err != nil {
		return false, err
	}
	return hasMore, batch.Commit(pebble.NoSync)
}

func (x *Index) deleteChunk(batch *pebble.Batch, chunk uint64) error {
	firstTag := chunk << chunkShift
	lastTag := firstTag + chunkSize - 1
	formatRange := func(first, last []byte) (start, end []byte) { return first, append(last, 0) }
	rowStart, rowEnd := formatRange(formatKey(rowKind, ^lastTag), formatKey(rowKind, ^firstTag))
	terms := map[uint64]bool{}
	if err := scanKeys(x.database, rowStart, rowEnd, func(_, value []byte) error {
		summary := &pb.TraceSummary{}
		if err := proto.Unmarshal(value, summary); err != nil {
			return err
		}
		for _, term := range appendTerms(nil, summary) {
			terms[term] = true
		}
		key := formatIdempotencyKey(summary.GetIdempotencyHash())
		return readValue(x.database, key, func(value []byte) error {
			if binary.BigEndian.Uint64(value) != summary.GetTag() { // A later trace has taken the key.
				return nil
			}
			return batch.Delete(key, nil)
		})
	}); err != nil {
		return err
	}
	for term := range terms {
		_ = batch.Delete(formatKey(postingsKind, term, ^chunk), nil)
	}
	groupStart, groupEnd := formatRange(formatKey(boundsKind, groupShift, ^(lastTag>>groupShift)), formatKey(boundsKind, groupShift, ^(firstTag>>groupShift)))
	return errors.Join(batch.DeleteRange(rowStart, rowEnd, nil), batch.DeleteRange(groupStart, groupEnd, nil),
		batch.Delete(formatKey(boundsKind, chunkShift, ^chunk), nil))
}

// View is a consistent state of an index, without the traces that have expired.
type View struct {
	snapshot *pebble.Snapshot
	head     *pb.ArchiveHead
}

// Read calls use with a view, which is valid during the call, if the index has the positions before minEndPosition.
func (x *Index) Read(head *pb.ArchiveHead, minEndPosition uint64, use func(*View) error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if state := x.State(); x.database == nil || x.NeedsReset() || state.GetArchiveId() != head.GetArchiveId() || state.GetEndPosition() < minEndPosition {
		return ErrStale
	}
	snapshot := x.database.NewSnapshot()
	defer snapshot.Close()
	err := use(&View{snapshot: snapshot, head: head})
	if pebble.IsCorruptionError(err) {
		x.isCorrupt.Store(true)
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return err
}

// GetSummary returns nil if the index does not have the trace.
func (v *View) GetSummary(tag uint64) (summary *pb.TraceSummary, err error) {
	err = readValue(v.snapshot, formatKey(rowKind, ^tag), func(value []byte) error {
		summary, err = v.decodeRow(value)
		return err
	})
	return summary, err
}

func (v *View) decodeRow(value []byte) (*pb.TraceSummary, error) {
	summary := &pb.TraceSummary{}
	if err := proto.Unmarshal(value, summary); err != nil || summary.GetPosition() < v.head.GetStartPosition() {
		return nil, err
	}
	return summary, nil
}

// FindIdempotencyKey returns the trace whose idempotency key has hash, or nil.
func (v *View) FindIdempotencyKey(hash []byte) (summary *pb.TraceSummary, err error) {
	err = readValue(v.snapshot, formatIdempotencyKey(hash), func(value []byte) error {
		summary, err = v.GetSummary(binary.BigEndian.Uint64(value))
		return err
	})
	return summary, err
}

// maxNumber ends a range of keys.
const maxNumber = math.MaxUint64
