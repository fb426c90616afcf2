// Package index finds archived traces by tag, idempotency key and filters, and groups them into incidents. An index is
// derived from the segments, and can be discarded at any time.
//
// It is a list of runs: immutable files that each index some traces, and are merged as they accumulate. A run numbers
// its traces densely in order of tag, so a filter is at most one bit for each. Only its description is kept in
// memory, and the filter of idempotency keys if that is small. See journal/archive-index.md.
package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// An index with another layoutVersion is rebuilt, so change it with the layout. For new terms, see Summary.NeedsAddedTerms.
	layoutVersion = 2
	// The manifest is a checksum and a pb.IndexManifest.
	manifestName = "manifest"
)

// ErrStale is returned by a read of an index that is corrupt, closed, or belongs to another archive.
var ErrStale = errors.New("the index is being rebuilt")

// Index allows concurrent reads and merges, and one goroutine that calls the other methods.
type Index struct {
	directory string
	state     atomic.Pointer[pb.IndexState]

	// writeMutex is held from the start of a change of the manifest until runs shows it.
	writeMutex sync.Mutex
	mutex      sync.Mutex // Guards the fields below. Changing runs needs writeMutex too.
	// runs is replaced, and never modified.
	runs      []*run
	isMerging map[*run]bool
}

// Open opens or creates the index in directory. One that cannot be opened is replaced by an empty one.
func Open(directory string, logger *slog.Logger) (*Index, error) {
	x := &Index{directory: directory, isMerging: map[*run]bool{}}
	err := x.load()
	if err == nil {
		return x, nil
	}
	if _, statErr := os.Stat(directory); !errors.Is(statErr, fs.ErrNotExist) {
		logger.Warn("the archive's index is unusable, and is rebuilt", "directory", directory, "error", err)
	}
	return x, x.Reset()
}

// load also removes the files that the manifest does not list.
func (x *Index) load() error {
	encoded, err := os.ReadFile(filepath.Join(x.directory, manifestName))
	if err != nil {
		return err
	}
	manifest := &pb.IndexManifest{}
	if len(encoded) < fieldBytes || getField(encoded, 0) != xxhash.Sum64(encoded[fieldBytes:]) || proto.Unmarshal(encoded[fieldBytes:], manifest) != nil {
		return errors.New("its manifest is corrupt")
	}
	if manifest.GetLayoutVersion() != layoutVersion {
		return fmt.Errorf("its layout is version %d, expected %d", manifest.GetLayoutVersion(), layoutVersion)
	}
	if manifest.GetState() != nil && !manifest.GetIsTermPositionValid() {
		manifest.State.TermPosition = nil
	}
	isListed := map[string]bool{manifestName: true}
	for _, info := range manifest.GetRuns() {
		opened, err := openRun(x.directory, info)
		if err != nil {
			return err
		}
		x.runs, isListed[formatRunName(info.GetId())] = append(x.runs, opened), true
	}
	x.state.Store(manifest.GetState())
	entries, err := os.ReadDir(x.directory)
	for _, entry := range entries {
		if !isListed[entry.Name()] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(x.directory, entry.Name())))
		}
	}
	return err
}

// Close lets the reads in progress finish.
func (x *Index) Close() {
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	defer releaseRuns(x.runs)
	x.publish(nil, nil)
}

func (x *Index) publish(runs []*run, state *pb.IndexState) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = runs
	x.state.Store(state)
}

// Reset empties the index. After an error CheckIntact fails.
func (x *Index) Reset() error {
	x.Close()
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	if err := errors.Join(os.RemoveAll(x.directory), os.MkdirAll(x.directory, 0o700)); err != nil {
		return err
	}
	return x.replaceRuns(0, 0, nil, &pb.IndexState{})
}

// CheckIntact returns an error if the index must be reset: a read or a merge has met corrupt data, or the directory is gone.
func (x *Index) CheckIntact() error {
	runs, state := x.acquireRuns()
	defer releaseRuns(runs)
	if state == nil {
		return errors.New("the last reset has failed")
	}
	_, err := os.Stat(filepath.Join(x.directory, manifestName))
	return errors.Join(err, checkRuns(runs))
}

// State returns the state of the last Add, which must not be modified. It is nil while the index is closed.
func (x *Index) State() *pb.IndexState { return x.state.Load() }

// GetDiskBytes returns the size of the index. Any goroutine may call it.
func (x *Index) GetDiskBytes() (byteCount int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, r := range x.runs {
		byteCount += r.info.GetSize()
	}
	return byteCount
}

// acquireRuns returns runs that stay open until releaseRuns.
func (x *Index) acquireRuns() ([]*run, *pb.IndexState) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, r := range x.runs {
		r.userCount.Add(1)
	}
	return x.runs, x.State()
}

// replaceRuns durably stores state, and added, which may be nil, instead of the runs from start to end - 1. The caller
// holds writeMutex.
func (x *Index) replaceRuns(start, end int, added *run, state *pb.IndexState) error {
	var addedRuns []*run
	if added != nil {
		addedRuns = []*run{added}
	}
	runs, unused := slices.Concat(x.runs[:start], addedRuns, x.runs[end:]), x.runs[start:end]
	manifest := &pb.IndexManifest{LayoutVersion: layoutVersion, State: state, IsTermPositionValid: true}
	for _, r := range runs {
		manifest.Runs = append(manifest.Runs, r.info)
	}
	encoded, err := proto.Marshal(manifest)
	if err == nil {
		err = atomicfile.WriteBytes(filepath.Join(x.directory, manifestName), append(appendFields(nil, xxhash.Sum64(encoded)), encoded...), 0o600)
	}
	if err == nil {
		x.publish(runs, state)
	} else {
		unused = addedRuns
	}
	for _, r := range unused {
		_ = os.Remove(r.file.Name()) // The next Open removes what is left.
	}
	releaseRuns(unused)
	return err
}

// Add atomically stores state and summaries, which have verdicts and are not in the index yet.
func (x *Index) Add(summaries []*Summary, state *pb.IndexState) error {
	var added *run
	if len(summaries) > 0 {
		content, err := buildRunContent(slices.Clone(summaries))
		if err == nil {
			added, err = writeRun(x.directory, content)
		}
		if err != nil {
			return err
		}
	}
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	return x.replaceRuns(len(x.runs), len(x.runs), added, state)
}

// RemoveExpired frees the oldest runs whose traces have all expired by head. Reads ignore expired traces in any run.
func (x *Index) RemoveExpired(head *pb.ArchiveHead) error {
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	expiredCount := 0
	for expiredCount < len(x.runs) && x.runs[expiredCount].bounds.maxPosition < head.GetStartPosition() {
		expiredCount++
	}
	if expiredCount == 0 {
		return nil
	}
	return x.replaceRuns(0, expiredCount, nil, x.State())
}

// View is a consistent state of an index, without the traces that have expired. It is not safe for concurrent use, and its
// results are valid only if Read returns nil.
type View struct {
	// Gaps is that of the state of the index, and must not be modified.
	Gaps []*pb.Segment

	runs   []*run
	head   *pb.ArchiveHead
	reader pageReader
}

// Read calls use with a view, which is valid during the call, if the index has the positions before minEndPosition.
func (x *Index) Read(head *pb.ArchiveHead, minEndPosition uint64, use func(*View) error) error {
	runs, state := x.acquireRuns()
	defer releaseRuns(runs)
	if state == nil || state.GetArchiveId() != head.GetArchiveId() || state.GetEndPosition() < minEndPosition {
		return ErrStale
	}
	err := use(&View{Gaps: state.GetGaps(), runs: runs, head: head})
	if readErr := checkRuns(runs); readErr != nil {
		return readErr
	}
	return err
}

// FindTag returns nil if the index does not have the trace.
func (v *View) FindTag(tag uint64) *Entry {
	for _, r := range slices.Backward(v.runs) {
		if tag < r.bounds.minTag || tag > r.bounds.maxTag {
			continue
		}
		// A trace is archived a second time if its segment was lost while it was still in etcd. The last row is the latest.
		if count := r.rows.countBelow(&v.reader, tagField, tag+1); count > 0 {
			if entry := getEntry(r.rows.get(&v.reader, count-1)); entry.Tag == tag && entry.Position >= v.head.GetStartPosition() {
				return &entry
			}
		}
	}
	return nil
}

// FindIdempotencyKey returns the latest trace whose idempotency key has hash, or nil.
func (v *View) FindIdempotencyKey(hash []byte) (found *Entry) {
	term, check := hashFields(keyTerm, string(hash)), hashFields(keyCheckTerm, string(hash))
	var rowReader pageReader
	for _, r := range v.runs {
		visitPostings(r.keys.get(&v.reader, term), getBitmapBytes(r.rows.count), func(ordinal uint32) {
			row := r.rows.get(&rowReader, int64(ordinal))
			if entry := getEntry(row); getField(row, keyCheckField) == check && entry.Position >= v.head.GetStartPosition() && (found == nil || entry.Position > found.Position) {
				found = &entry
			}
		})
	}
	return found
}
