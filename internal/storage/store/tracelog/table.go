// Package tracelog is the state machine of the traces in etcd. It has no I/O.
//
// A controller writes a batch of commands as one key, the entry. Every controller applies the entries to its Table in
// the order of their revisions, and so accepts and rejects the same commands. That is the compare-and-swap of a trace.
//
// A checkpoint deletes the oldest entries. Most traces have left for the archive by then. The others get keys of their
// own, which hold their state at the time of the checkpoint. A Table is loaded from those keys and the remaining entries.
//
// Invariants: an entry is deleted only when the keys have all that remains of it. The keys reflect no entry after the
// checkpoint's revision, and the checkpoint records which commands up to there were rejected. A replay therefore
// decides no command against a state that is ahead of it. See journal/trace-log.md.
package tracelog

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// HashSize is the size of an idempotency hash.
const HashSize = 16

// Value is a key of a trace that only the entry at revision holds.
type Value struct {
	Key, Value []byte
	revision   int64
}

// Trace is what a Table holds of one trace. A copy stays valid while the Table changes.
type Trace struct {
	// Active is nil once the trace has finished. WriteID is that of its last version or of its end.
	Active  *ActiveTrace
	WriteID uint64
	// Values has what its keys lack, apart from Active. That under layout.TracePrefix is first.
	Values []Value
	// HasKeys is set once the trace has a key under layout.TracePrefix. It has no other key before that.
	HasKeys bool

	hasHash bool
	hash    [HashSize]byte
	// storedVersion is that of the key under layout.ActivePrefix, or 0. activeRevision is the entry that last changed Active.
	storedVersion, activeRevision int64
}

func (t *Trace) isActiveStored() bool {
	if t.Active == nil {
		return t.storedVersion == 0
	}
	return t.storedVersion == t.Active.Version
}

// FindValue returns the index of key in Values, or -1.
func (t *Trace) FindValue(key []byte) int {
	return slices.IndexFunc(t.Values, func(value Value) bool { return string(value.Key) == string(key) })
}

// Change is the effect of an accepted command on one trace.
type Change struct {
	Tag mark.Tag
	// Request is the encoded pb.StoredTrace of a new trace, and Verdict the pb.StoredVerdict that it has just got.
	Request, Verdict []byte
	// Active is nil if the trace has finished, or IsRemoved is set.
	Active    *ActiveTrace
	IsRemoved bool
	// Revision is that of the command's entry. The caller of ApplyEntry sets it.
	Revision int64
}

type closure struct {
	time uint64
	// hasKey is set while the closure's key exists, and isStored if that has this time.
	hasKey, isStored bool
}

// appliedEntry is what a checkpoint needs to know of a batch.
type appliedEntry struct {
	key       string
	revision  int64
	byteCount int
	// tags and closedKeys are those of the accepted commands.
	tags       []mark.Tag
	closedKeys []string
	// rejections is as in pb.StoredRejections.
	rejections []byte
}

// Table holds the traces that are in etcd, and the closed submissions. It is not safe for concurrent use.
type Table struct {
	traces     map[mark.Tag]*Trace
	tagsByHash map[[HashSize]byte]mark.Tag
	closures   map[string]closure
	// activeCount is the number of traces that have not finished.
	activeCount int
	// The keys of removedTags and expiredKeys are still in etcd. removedTags is ordered, so that a checkpoint reads only the first of millions.
	removedTags btree.Set[mark.Tag]
	expiredKeys map[string]bool
	// entries is in the order of revisions.
	entries                  []*appliedEntry
	logBytes, rejectionBytes int
	// checkpointModRevision is that of layout.CheckpointKey. The entries up to replayRevision take their outcomes from replayRejections.
	checkpointModRevision, replayRevision int64
	replayRejections                      map[int64][]byte
}

// NewTable returns an empty Table. The caller loads it with LoadKey, and then passes the entries to ApplyEntry.
func NewTable() *Table {
	return &Table{
		traces: map[mark.Tag]*Trace{}, tagsByHash: map[[HashSize]byte]mark.Tag{}, closures: map[string]closure{},
		expiredKeys: map[string]bool{}, replayRejections: map[int64][]byte{},
	}
}

// GetTrace returns false if etcd does not have the trace.
func (t *Table) GetTrace(tag mark.Tag) (Trace, bool) {
	if trace := t.traces[tag]; trace != nil {
		return *trace, true
	}
	return Trace{}, false
}

// ListTraces returns the traces in any order. The caller must not modify them.
func (t *Table) ListTraces() iter.Seq2[mark.Tag, *Trace] { return maps.All(t.traces) }

// HasFinishedTraces reports whether a trace is only waiting for the archive.
func (t *Table) HasFinishedTraces() bool { return len(t.traces) > t.activeCount }

// setActive must make every change of Trace.Active.
func (t *Table) setActive(trace *Trace, active *ActiveTrace) {
	if trace.Active != nil {
		t.activeCount--
	}
	if trace.Active = active; active != nil {
		t.activeCount++
	}
}

// FindTag returns the trace with idempotencyHash, if etcd has it.
func (t *Table) FindTag(idempotencyHash []byte) (tag mark.Tag, found bool) {
	if len(idempotencyHash) == HashSize {
		tag, found = t.tagsByHash[[HashSize]byte(idempotencyHash)]
	}
	return tag, found
}

// IsClosed reports whether the creations of a submission are rejected.
func (t *Table) IsClosed(idempotencyHash []byte, submissionID uint64) bool {
	if submissionID == 0 || len(t.closures) == 0 {
		return false
	}
	_, isClosed := t.closures[layout.FormatClosedKey(idempotencyHash, submissionID)]
	return isClosed
}

// HasClosureBefore reports whether an expiry with time would end a closure.
func (t *Table) HasClosureBefore(time uint64) bool {
	for _, closed := range t.closures {
		if closed.time < time {
			return true
		}
	}
	return false
}

// Entry is a decoded key under layout.LogPrefix.
type Entry struct {
	key       string
	revision  int64
	byteCount int
	commands  []*pb.StoredCommand
	// states has the state of each of commands, which is empty unless that is an update.
	states []commit.EncodedState
}

// DecodeEntry returns an Entry without commands, and the error, if stored is damaged.
func DecodeEntry(stored *mvccpb.KeyValue) (Entry, error) {
	var batch pb.StoredBatch
	buffer := layout.BorrowBuffer()
	defer buffer.Release()
	encoded, err := buffer.Decompress(stored.Value)
	if err == nil {
		err = layout.DecodeMessage(encoded, &batch)
	}
	states := make([]commit.EncodedState, len(batch.GetCommands()))
	for index := 0; index < len(states) && err == nil; index++ {
		states[index], err = parseState(batch.Commands[index].GetUpdate())
	}
	// The entry counts by what it takes in etcd, or by a share of what its traces take in memory.
	const maxCompressionRatio = 4
	decoded := Entry{key: string(stored.Key), revision: stored.ModRevision, byteCount: len(stored.Key) + max(len(stored.Value), len(encoded)/maxCompressionRatio)}
	if err != nil {
		return decoded, fmt.Errorf("the log's entry at revision %d: %w", stored.ModRevision, err)
	}
	decoded.commands, decoded.states = batch.GetCommands(), states
	return decoded, nil
}

// parseState takes an update that may be nil.
func parseState(update *pb.StoredUpdate) (state commit.EncodedState, err error) {
	if len(update.GetState()) == 0 {
		return state, nil
	}
	if state, err = commit.ParseState(update.GetState()); err != nil {
		return state, fmt.Errorf("%w: decode a stored TraceState: %w", layout.ErrDamaged, err)
	}
	return state, nil
}

// ApplyEntry applies the next entry, and appends its effects to changes.
func (t *Table) ApplyEntry(changes []Change, next Entry) []Change {
	applied, revision := &appliedEntry{key: next.key, revision: next.revision, byteCount: next.byteCount}, next.revision
	t.entries, t.logBytes = append(t.entries, applied), t.logBytes+applied.byteCount
	isReplay, rejections := revision <= t.replayRevision, t.replayRejections[revision]
	for index, command := range next.commands {
		if isReplay && index/8 < len(rejections) && rejections[index/8]&(1<<(index%8)) != 0 || !isReplay && !t.accepts(command) {
			applied.rejections = append(applied.rejections, make([]byte, index/8+1-len(applied.rejections))...)
			applied.rejections[index/8] |= 1 << (index % 8)
			continue
		}
		switch content := command.GetContent().(type) {
		case *pb.StoredCommand_Creation:
			changes = t.applyCreation(changes, applied, content.Creation)
		case *pb.StoredCommand_Update:
			changes = t.applyUpdate(changes, applied, content.Update, next.states[index])
		case *pb.StoredCommand_Removal:
			changes = t.applyRemoval(changes, content.Removal)
		case *pb.StoredCommand_Closure:
			closedKey := layout.FormatClosedKey(content.Closure.GetIdempotencyHash(), content.Closure.GetSubmissionId())
			t.closures[closedKey] = closure{time: content.Closure.GetTime(), hasKey: t.closures[closedKey].hasKey || t.expiredKeys[closedKey]}
			delete(t.expiredKeys, closedKey)
			applied.closedKeys = append(applied.closedKeys, closedKey)
		case *pb.StoredCommand_ClosureExpiry:
			t.expireClosures(content.ClosureExpiry)
		}
	}
	t.rejectionBytes += applied.countRejectionBytes()
	return changes
}

// accepts is the condition of command.
func (t *Table) accepts(command *pb.StoredCommand) bool {
	switch content := command.GetContent().(type) {
	case *pb.StoredCommand_Creation:
		creation := content.Creation
		_, isKeyTaken := t.FindTag(creation.GetIdempotencyHash())
		return t.traces[mark.Tag(creation.GetTag())] == nil && !isKeyTaken && !t.IsClosed(creation.GetIdempotencyHash(), creation.GetSubmissionId())
	case *pb.StoredCommand_Update:
		trace, update := t.traces[mark.Tag(content.Update.GetTag())], content.Update
		return trace != nil && trace.Active != nil && trace.Active.Version == update.GetExpectedVersion() && trace.Active.WriteID == update.GetExpectedWriteId()
	}
	return true
}

func (t *Table) setHash(tag mark.Tag, trace *Trace, hash []byte) {
	if len(hash) == HashSize {
		trace.hasHash, trace.hash = true, [HashSize]byte(hash)
		t.tagsByHash[trace.hash] = tag
	}
}

// applyCreation finds the trace only in a replay, when its keys are ahead.
func (t *Table) applyCreation(changes []Change, applied *appliedEntry, creation *pb.StoredCreation) []Change {
	tag := mark.Tag(creation.GetTag())
	if t.traces[tag] == nil {
		active, _ := newActiveTrace(creation.GetActive(), 1, creation.GetWriteId(), decodePlanTimes) // Without a valid plan, it is archived as damaged.
		t.traces[tag] = &Trace{
			WriteID: creation.GetWriteId(), activeRevision: applied.revision,
			Values: []Value{{[]byte(layout.FormatTagKey(layout.TracePrefix, tag)), creation.GetTrace(), applied.revision}},
		}
		t.setActive(t.traces[tag], active)
		applied.tags, changes = append(applied.tags, tag), append(changes, Change{Tag: tag, Request: creation.GetTrace(), Active: active})
	}
	t.setHash(tag, t.traces[tag], creation.GetIdempotencyHash())
	return changes
}

// applyUpdate may find the trace removed, or with any other version, in a replay.
func (t *Table) applyUpdate(changes []Change, applied *appliedEntry, update *pb.StoredUpdate, state commit.EncodedState) []Change {
	change := Change{Tag: mark.Tag(update.GetTag())}
	trace := t.traces[change.Tag]
	if trace == nil {
		return changes
	}
	applied.tags = append(applied.tags, change.Tag)
	for _, value := range update.GetValues() {
		if prefix, _ := layout.SplitTagKey(value.GetKey()); prefix == layout.VerdictPrefix {
			change.Verdict = value.GetValue()
		}
		if trace.FindValue(value.GetKey()) < 0 {
			trace.Values = append(trace.Values, Value{value.GetKey(), value.GetValue(), applied.revision})
		}
	}
	previous := trace.Active
	if previous == nil || previous.Version > update.GetExpectedVersion() || update.GetState() == nil && !update.GetFinished() {
		return changes
	}
	if !update.GetFinished() {
		change.Active = previous.buildNextVersion(update, state)
	}
	t.setActive(trace, change.Active)
	trace.WriteID, trace.activeRevision = update.GetWriteId(), applied.revision
	return append(changes, change)
}

func (t *Table) applyRemoval(changes []Change, removal *pb.StoredRemoval) []Change {
	for _, number := range removal.GetTags() {
		tag := mark.Tag(number)
		trace := t.traces[tag]
		if trace == nil {
			continue
		}
		t.setActive(trace, nil)
		if delete(t.traces, tag); trace.hasHash && t.tagsByHash[trace.hash] == tag {
			delete(t.tagsByHash, trace.hash)
		}
		if trace.HasKeys {
			t.removedTags.Insert(tag)
		}
		changes = append(changes, Change{Tag: tag, IsRemoved: true})
	}
	return changes
}

func (t *Table) expireClosures(time uint64) {
	for key, closed := range t.closures {
		if closed.time >= time {
			continue
		}
		if delete(t.closures, key); closed.hasKey {
			t.expiredKeys[key] = true
		}
	}
}
