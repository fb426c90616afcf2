package index

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"slices"
	"sort"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
)

const (
	// A merge takes from minMergeCount to maxMergeCount adjacent runs, of which none has over 1/mergeGrowth of the weight.
	// A run weighs its rows, and at least minRunWeight. A row is thus rewritten about 8 times on its way to the largest run.
	minMergeCount = 4
	maxMergeCount = 16
	mergeGrowth   = 3
	minRunWeight  = 256
	// SmallMergeRowCount rows are merged in about 0.1 s.
	SmallMergeRowCount = 1 << 16
	// A run expires whole, so a larger one has at most 1/expiryDivisor of all rows.
	expiryDivisor = 4
	// MaxRunRowCount bounds a bitmap to 2 MiB.
	MaxRunRowCount = 1 << 24
)

// planMerge returns runs that are not being merged and have from minRowCount to maxRowCount rows, or nil.
func planMerge(runs []*run, isMerging map[*run]bool, minRowCount, maxRowCount int64) (sources []*run) {
	var totalCount int64
	for _, r := range runs {
		totalCount += r.rows.count
	}
	maxRowCount = min(maxRowCount, max(totalCount/expiryDivisor, SmallMergeRowCount))
	for start := 0; start < len(runs) && sources == nil; start++ {
		var rowCount, weight, maxWeight int64
		for index, r := range runs[start:min(len(runs), start+maxMergeCount)] {
			if rowCount += r.rows.count; rowCount > maxRowCount || isMerging[r] {
				break
			}
			weight, maxWeight = weight+max(r.rows.count, minRunWeight), max(maxWeight, r.rows.count, minRunWeight)
			if index+1 >= minMergeCount && maxWeight*mergeGrowth <= weight && rowCount >= minRowCount {
				sources = runs[start : start+index+1]
			}
		}
	}
	return sources
}

// MergeRuns joins some runs into one of minRowCount to maxRowCount rows, if reservedBytes stay free on the disk. It returns
// false if there are none to join. Any goroutine may call it.
func (x *Index) MergeRuns(ctx context.Context, minRowCount, maxRowCount, reservedBytes int64) (hasMerged bool, err error) {
	x.mutex.Lock()
	sources := planMerge(x.runs, x.isMerging, minRowCount, maxRowCount)
	var sourceBytes int64
	for _, r := range sources {
		r.userCount.Add(1)
		x.isMerging[r], sourceBytes = true, sourceBytes+r.info.GetSize()
	}
	x.mutex.Unlock()
	if sources == nil {
		return false, nil
	}
	defer func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		for _, r := range sources {
			delete(x.isMerging, r)
		}
		releaseRuns(sources)
	}()
	if err := objects.CheckFreeBytes(x.directory, sourceBytes, reservedBytes); err != nil {
		return false, err
	}
	merged, err := writeRun(x.directory, mergeRunContent(ctx, sources))
	if err != nil {
		return false, err
	}
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	start := slices.Index(x.runs, sources[0])
	if err = cmp.Or(ctx.Err(), checkRuns(sources)); err != nil || start < 0 { // The sources may have expired, or been reset.
		releaseRuns([]*run{merged})
		return false, errors.Join(err, os.RemoveAll(merged.file.Name()))
	}
	return true, x.replaceRuns(start, start+len(sources), merged, x.State())
}

// ordinalMap translates the ordinals of one source of a merge. It has a piece wherever rows of other sources intervene,
// which is only where their traces ran at the same time.
type ordinalMap struct {
	pieces []ordinalPiece
	count  uint32
}

// ordinalPiece says that shift is added to the ordinals from first on.
type ordinalPiece struct{ first, shift uint32 }

func (m *ordinalMap) appendTarget(target uint32) {
	if shift := target - m.count; len(m.pieces) == 0 || m.pieces[len(m.pieces)-1].shift != shift {
		m.pieces = append(m.pieces, ordinalPiece{m.count, shift})
	}
	m.count++
}

func (m *ordinalMap) translate(ordinal uint32) uint32 {
	return ordinal + m.pieces[sort.Search(len(m.pieces), func(index int) bool { return m.pieces[index].first > ordinal })-1].shift
}

// mergeRunContent returns content that ends early when ctx does.
func mergeRunContent(ctx context.Context, sources []*run) (content runContent) {
	var rows, losses, tenantLosses []array
	var keys, terms, sites []table
	var rowCount int64
	for _, r := range sources {
		rows, losses, tenantLosses = append(rows, r.rows), append(losses, r.losses), append(tenantLosses, r.tenantLosses)
		keys, terms, sites = append(keys, r.keys), append(terms, r.terms), append(sites, r.sites)
		rowCount, content.lossCount = rowCount+r.rows.count, content.lossCount+r.losses.count
	}
	mergeRecords := func(arrays []array, observe func(sourceIndex int)) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for sourceIndex, record := range mergeArrays(arrays) {
				if observe(sourceIndex); ctx.Err() != nil || !yield(record) {
					return
				}
			}
		}
	}
	mergeEntries := func(tables []table, join func(values [][]byte) []byte) tableContent {
		merged := mergeTables(tables, join)
		return tableContent{merged.maxKeyCount, func(yield func(uint64, []byte) bool) {
			if ctx.Err() == nil { // Otherwise ordinalMaps is incomplete.
				merged.entries(func(key uint64, value []byte) bool { return ctx.Err() == nil && yield(key, value) })
			}
		}}
	}
	ordinalMaps, targetOrdinal := make([]ordinalMap, len(sources)), uint32(0)
	content.rows = mergeRecords(rows, func(sourceIndex int) {
		ordinalMaps[sourceIndex].appendTarget(targetOrdinal)
		targetOrdinal++
	})
	content.losses, content.tenantLosses = mergeRecords(losses, func(int) {}), mergeRecords(tenantLosses, func(int) {})
	builder := postingsBuilder{bitmapBytes: getBitmapBytes(rowCount)}
	joinPostings := func(values [][]byte) []byte {
		for index, postings := range values {
			if postings != nil {
				visitPostings(postings, getBitmapBytes(rows[index].count), func(ordinal uint32) { builder.add(ordinalMaps[index].translate(ordinal)) })
			}
		}
		return builder.finish()
	}
	content.keys, content.terms = mergeEntries(keys, joinPostings), mergeEntries(terms, joinPostings)
	content.sites = mergeEntries(sites, func(values [][]byte) []byte {
		return values[slices.IndexFunc(values, func(value []byte) bool { return value != nil })]
	})
	return content
}
