package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// relatedTagSlack is how far above the tags of a backup a later trace of its cluster is recognized by its tag alone. An
// unrelated cluster has such a tag with a probability of 2^-16. Only segments of release 0.2.0 need that, and it skips no tags.
const relatedTagSlack = 1 << 30

// survivor is a segment of an earlier lifetime of the store.
type survivor struct {
	file objects.Object
	// info has only the fields of the name if the directory is damaged.
	info      *pb.Segment
	isDamaged bool
}

func (s *survivor) isVerified() bool {
	return !s.isDamaged && (!s.info.GetIsUnverified() || s.info.GetRewriteNumber() > 0)
}

// listSurvivors returns the segments in any location, the oldest first.
func (a *Archive) listSurvivors(ctx context.Context) ([]*survivor, error) {
	if current, _ := a.view.get(); current != nil {
		if err := a.checkOtherDisks(current); err != nil {
			return nil, fmt.Errorf("%w: %w", objects.ErrUnavailable, err)
		}
	}
	files, err := a.files.List(ctx)
	if err != nil {
		return nil, err
	}
	var survivors []*survivor
	for _, file := range files {
		named, isValid := segment.ParseName(file.Name)
		if !isValid {
			continue
		}
		switch reader, err := segment.OpenUnlisted(ctx, a.files, file.Name, file.Size); {
		case err == nil:
			survivors = append(survivors, &survivor{file: file, info: reader.Info()})
		case isUnreadable(err):
			survivors = append(survivors, &survivor{file: file, info: named, isDamaged: true})
		default:
			return nil, err
		}
	}
	slices.SortFunc(survivors, func(a, b *survivor) int {
		return cmp.Or(cmp.Compare(a.info.GetArchiveId(), b.info.GetArchiveId()), cmp.Compare(a.info.GetFirstPosition(), b.info.GetFirstPosition()))
	})
	return survivors, nil
}

// selectRelatedSurvivors returns those of the lifetimes that are related to the ones in ranges.
func selectRelatedSurvivors(survivors []*survivor, ranges layout.TagRanges) []*survivor {
	isRelated := findRelatedArchives(survivors, ranges)
	isIntact := map[string]bool{}
	for _, source := range survivors {
		isIntact[source.file.Name] = isIntact[source.file.Name] || !source.isDamaged
	}
	return slices.DeleteFunc(survivors, func(source *survivor) bool {
		return !isRelated[source.info.GetArchiveId()] || source.isDamaged && isIntact[source.file.Name]
	})
}

// findRelatedArchives returns the IDs of the lifetimes in ranges, and of those that a finished restore has made from a
// related one. survivors is sorted by ID, and a lifetime has a higher one than its source.
func findRelatedArchives(survivors []*survivor, ranges layout.TagRanges) map[uint64]bool {
	isRelated, isVerified := map[uint64]bool{}, map[uint64]bool{}
	for _, tags := range ranges {
		isRelated[uint64(tags.Start)] = true
	}
	// An unfinished restore may have copied corrupt records. Only a finished one has its last segment, or a rewritten one.
	for _, source := range survivors {
		if source.isVerified() {
			isVerified[source.info.GetArchiveId()] = true
		}
	}
	for _, source := range survivors {
		id, firstTag := source.info.GetArchiveId(), mark.Tag(source.info.GetMinTag())
		// A tag below the ID has come from a backup. Skips widen a range over the tags of unrelated clusters, so a known source decides.
		hasRelatedTag := source.info.GetSourceArchiveId() == 0 && uint64(firstTag) < id && slices.ContainsFunc(ranges, func(tags layout.TagRange) bool {
			return tags.Start <= firstTag && firstTag < tags.End+relatedTagSlack
		})
		hasRelatedSource := isRelated[source.info.GetSourceArchiveId()] || slices.ContainsFunc(source.info.GetEarlierArchiveIds(), func(id uint64) bool { return isRelated[id] })
		if isVerified[id] && (hasRelatedTag || hasRelatedSource) {
			isRelated[id] = true
		}
	}
	return isRelated
}

// addLifetimes returns ranges with an empty range for each further lifetime of survivors, so that a later restore
// recognizes it, and the end of the tags of all.
func addLifetimes(ranges layout.TagRanges, survivors []*survivor) (extended layout.TagRanges, usedEnd mark.Tag) {
	extended, usedEnd = slices.Clone(ranges), ranges.GetCurrent().End
	for _, source := range survivors {
		base := mark.Tag(source.info.GetArchiveId())
		if usedEnd = max(usedEnd, mark.Tag(source.info.GetMaxTag())); !slices.ContainsFunc(extended, func(tags layout.TagRange) bool { return tags.Start == base }) {
			extended = append(extended, layout.TagRange{Start: base, End: base})
		}
	}
	slices.SortFunc(extended, func(a, b layout.TagRange) int { return cmp.Compare(a.Start, b.Start) })
	return extended, usedEnd
}

// scanReadableTraces passes consecutive parts of the traces of reader to visit. It skips the blocks that have no intact
// copy, and returns the number of their traces.
func scanReadableTraces(ctx context.Context, reader *segment.Reader, visit func(first uint64, traces []*pb.ArchivedTrace) error) (skippedCount uint64, err error) {
	// narrowEnd is the end of a part that had a lost block. Up to there, a part is one block.
	for first, narrowEnd := reader.Info().GetFirstPosition(), uint64(0); first < reader.Info().GetEndPosition(); {
		end := min(first+maxScanCount, reader.Info().GetEndPosition())
		if first < narrowEnd {
			end = reader.GetBlockEnd(segment.Traces, first)
		}
		traces, err := readTraces(ctx, reader, first, end)
		switch {
		case isUnreadable(err) && first >= narrowEnd:
			narrowEnd = end
			continue
		case isUnreadable(err):
			skippedCount, err = skippedCount+end-first, nil
		case err == nil:
			err = visit(first, traces)
		}
		if err != nil {
			return 0, err
		}
		first = end
	}
	return skippedCount, nil
}
