package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// tagSet is a bitmap of tags, by word.
type tagSet map[uint64]uint64

func (s tagSet) add(tag uint64) { s[tag/64] |= 1 << (tag % 64) }

func (s tagSet) has(tag uint64) bool { return s[tag/64]&(1<<(tag%64)) != 0 }

// storedTrace describes a trace that a restore has put into etcd.
type storedTrace struct {
	// verdictHash is nil if the backup has no intact verdict for it.
	verdictHash     *[sha256.Size]byte
	lateRecordCount uint32
}

// The flaws of a surviving record, from the least to the worst. A flawed one is used only if no segment has a better one.
const (
	noFlaw = iota
	damagedEvidenceFlaw
	// storeRestoredFlaw is a verdict that an earlier restore has caused, because it did not find the true one.
	storeRestoredFlaw
	damagedTraceFlaw
)

func findFlaw(record store.Record) int {
	verdict, err := index.DecodeOutline(record.Trace.GetVerdict())
	switch {
	case err != nil || record.Trace.GetIsDamaged():
		return damagedTraceFlaw
	case verdict.GetEndCause() == pb.EndCause_restored_from_backup, slices.ContainsFunc(verdict.GetDirections(), func(direction *pb.DirectionResult) bool {
		return direction.GetCause().GetReason() == pb.InconclusiveReason_store_restored
	}):
		return storeRestoredFlaw
	case record.Evidence.GetIsDamaged():
		return damagedEvidenceFlaw
	}
	return noFlaw
}

// needsTrace reports whether the restored store lacks trace, or has an earlier state of it. A verdict of the backup is
// never replaced by another.
func (r *restoreSession) needsTrace(trace *pb.ArchivedTrace) bool {
	stored, isStored := r.storedTraces[mark.Tag(trace.GetTag())]
	if isStored {
		return stored.verdictHash == nil || *stored.verdictHash == hashVerdict(trace) && trace.GetLateRecordCount() >= stored.lateRecordCount
	}
	return !hasExpired(r.head, trace) && !r.archivedTags.has(trace.GetTag())
}

func hashVerdict(trace *pb.ArchivedTrace) [sha256.Size]byte {
	return sha256.Sum256(append([]byte(layout.EncodeUint64(uint64(trace.GetVerdictTime().AsTime().UnixNano()))), trace.GetVerdict()...))
}

// recoverTraces archives every trace of the survivors that needsTrace accepts. A segment has only finished traces, so even
// one that no manifest ever listed has the verdicts that were reported.
func (r *restoreSession) recoverTraces(ctx context.Context) error {
	flawed := map[uint64]store.Record{}
	recoverUnlessFlawed := func(_ uint64, record store.Record) error {
		tag := record.Trace.GetTag()
		if !r.needsTrace(record.Trace) {
			return nil
		}
		flaw := findFlaw(record)
		if flaw == noFlaw {
			delete(flawed, tag)
			return r.recoverRecord(ctx, record)
		}
		if earlier, isKnown := flawed[tag]; (!isKnown || flaw < findFlaw(earlier)) && r.storedTraces[mark.Tag(tag)].verdictHash == nil {
			flawed[tag] = record
		}
		return nil
	}
	var damagedNames []string
	for _, source := range r.survivors {
		isIntact, err := r.scanSurvivor(ctx, source, recoverUnlessFlawed)
		if (isUnreadable(err) || err == nil && !isIntact) && r.isDiscarded(ctx, source.file.Name) {
			continue
		}
		if err != nil {
			return err
		}
		if !isIntact {
			r.logger.Warn("a surviving segment is damaged, and only its intact blocks are used", "segment", source.file.Name)
			damagedNames = append(damagedNames, source.file.Name)
		}
	}
	if len(damagedNames) > 0 {
		r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(
			"%d surviving segments have no intact copy, such as %s; traces that only their damaged parts had are missing", len(damagedNames), damagedNames[0]))
	}
	for _, tag := range slices.Sorted(maps.Keys(flawed)) {
		if err := r.recoverRecord(ctx, flawed[tag]); err != nil {
			return err
		}
	}
	return nil
}

// scanSurvivor passes the records of source to visit, apart from those of the parts of which the restore needs none.
func (r *restoreSession) scanSurvivor(ctx context.Context, source *survivor, visit func(position uint64, record store.Record) error) (isIntact bool, err error) {
	if source.isDamaged {
		return false, nil
	}
	reader, err := segment.OpenUnlisted(ctx, r.files, source.file.Name, source.file.Size)
	if err != nil {
		return false, err
	}
	skippedCount, err := scanReadableTraces(ctx, reader, func(first uint64, traces []*pb.ArchivedTrace) error {
		if offset := slices.IndexFunc(traces, r.needsTrace); offset >= 0 {
			return scanRecords(ctx, reader, first+uint64(offset), first+uint64(len(traces)), visit)
		}
		return nil
	})
	return skippedCount == 0, err
}

func (r *restoreSession) recoverRecord(ctx context.Context, record store.Record) error {
	tag := mark.Tag(record.Trace.GetTag())
	if _, isStored := r.storedTraces[tag]; isStored {
		delete(r.storedTraces, tag)
		if err := r.addOperations(ctx, 0, layout.NewTraceDeletes([]mark.Tag{tag})...); err != nil {
			return err
		}
	}
	r.result.RecoveredTraceCount++
	return r.appendRecord(ctx, record, 0)
}

// noteStoredValue adds a value of the backup to storedTraces, if it belongs to a trace.
func (r *restoreSession) noteStoredValue(key string, value []byte) {
	prefix, tag := layout.SplitTagKey([]byte(key))
	stored := r.storedTraces[tag]
	switch prefix {
	case layout.TracePrefix:
	case layout.LatePrefix:
		stored.lateRecordCount = max(stored.lateRecordCount, layout.ParseLateRecordCount([]byte(key)))
	case layout.VerdictPrefix:
		var verdict pb.StoredVerdict
		if layout.DecodeMessage(value, &verdict) != nil {
			return
		}
		if encoded, err := layout.Decompress(verdict.GetVerdict()); err == nil {
			stored.verdictHash = new(hashVerdict(&pb.ArchivedTrace{VerdictTime: verdict.GetVerdictTime(), Verdict: encoded}))
		}
	default:
		return
	}
	r.storedTraces[tag] = stored
}
