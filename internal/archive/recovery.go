package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// survivor is a segment of an earlier lifetime of the store.
type survivor struct {
	file objects.Object
	info *pb.Segment
}

// tagSet holds those of the added tags that are at least minTag.
type tagSet struct {
	minTag uint64
	words  map[uint64]uint64
}

func (s *tagSet) add(tag uint64) {
	if tag >= s.minTag {
		s.words[tag/64] |= 1 << (tag % 64)
	}
}

func (s *tagSet) has(tag uint64) bool { return s.words[tag/64]&(1<<(tag%64)) != 0 }

// listSurvivors finds the segments that may have traces which finished after the backup, those of its own archive first.
func (r *restoreSession) listSurvivors(ctx context.Context) error {
	r.archivedTags = tagSet{minTag: math.MaxUint64, words: map[uint64]uint64{}}
	for _, file := range r.files {
		// Earlier lifetimes have lower IDs, and ended before the backup.
		named, isValid := segment.ParseName(file.Name)
		if !isValid || named.GetArchiveId() < r.sourceID || named.GetArchiveId() == r.sourceID && named.GetEndPosition() <= r.sourceEnd {
			continue
		}
		reader, err := segment.OpenUnlisted(ctx, r.config.Objects, file.Name, file.Size)
		if errors.Is(err, objects.ErrLost) || errors.Is(err, segment.ErrCorrupt) {
			r.logger.Warn("a surviving segment is damaged, and is not used", "segment", file.Name, "error", err)
			continue
		}
		if err != nil {
			return err
		}
		if r.survivors = append(r.survivors, &survivor{file, reader.Info()}); named.GetArchiveId() == r.sourceID {
			r.archivedTags.minTag = min(r.archivedTags.minTag, reader.Info().GetMinTag())
		}
	}
	slices.SortFunc(r.survivors, func(a, b *survivor) int {
		return cmp.Or(cmp.Compare(a.info.GetArchiveId(), b.info.GetArchiveId()), cmp.Compare(a.info.GetFirstPosition(), b.info.GetFirstPosition()))
	})
	return nil
}

// recoverTraces archives every trace that a surviving segment of the backup's own archive has and the backup lacks. From
// other archives, such as that of an earlier restore, it takes only the traces that the backup has in etcd. A segment
// has only finished traces, so even one that no manifest ever listed has the verdicts that were reported.
func (r *restoreSession) recoverTraces(ctx context.Context) (recoveredCount int, err error) {
	storedTags := slices.Sorted(maps.Keys(r.storedTraces))
	for _, source := range r.survivors {
		first, end, isOwn := source.info.GetFirstPosition(), source.info.GetEndPosition(), source.info.GetArchiveId() == r.sourceID
		if index, _ := slices.BinarySearch(storedTags, mark.Tag(source.info.GetMinTag())); isOwn {
			first = max(first, r.sourceEnd)
		} else if index == len(storedTags) || uint64(storedTags[index]) > source.info.GetMaxTag() {
			continue
		}
		reader, err := segment.OpenUnlisted(ctx, r.config.Objects, source.file.Name, source.file.Size)
		if err != nil {
			return 0, err
		}
		for first < end {
			blockEnd := reader.GetBlockEnd(segment.Traces, first)
			if err := scanRecords(ctx, reader, first, blockEnd, func(_ uint64, record store.Record) error {
				tag := mark.Tag(record.Trace.GetTag())
				if r.storedTraces[tag] {
					delete(r.storedTraces, tag)
					if err := r.addOperations(ctx, 0, layout.NewTraceDeletes([]mark.Tag{tag})...); err != nil {
						return err
					}
				} else if !isOwn || r.archivedTags.has(uint64(tag)) {
					return nil
				}
				recoveredCount++
				return r.appendRecord(ctx, record, 0)
			}); errors.Is(err, objects.ErrLost) || errors.Is(err, segment.ErrCorrupt) {
				r.logger.Warn("a block of a surviving segment is damaged, and is not used", "segment", source.file.Name, "error", err)
			} else if err != nil {
				return 0, err
			}
			first = blockEnd
		}
	}
	return recoveredCount, nil
}
