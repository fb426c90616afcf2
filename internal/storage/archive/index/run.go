package index

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxCachedDirectoryBytes is the size for 250,000 idempotency keys. Every creation looks into every run, and most runs are small.
const maxCachedDirectoryBytes = 512 << 10

// run is an immutable file with the index of some traces.
type run struct {
	*pagedFile
	info   *pb.IndexRun
	bounds bounds
	// rows is sorted by tag, and the index of a row is its ordinal. groups has the bounds of every groupRowCount rows.
	rows, groups array
	// losses is in the order keyFirst, and tenantLosses has the same in the order tenantFirst. counts is sorted by key.
	losses, counts, tenantLosses array
	// keys has the postings of idempotency keys, and terms those of filter values. sites has the value of each loss.site.
	keys, terms, sites table
	// userCount includes the index while that lists the run.
	userCount atomic.Int32
}

func formatRunName(id uint64) string { return fmt.Sprintf("%016x.run", id) }

func newRun(file *pagedFile, info *pb.IndexRun) *run {
	size := info.GetSize()
	r := &run{
		pagedFile: file, info: info, bounds: decodeBounds(info.GetBounds()),
		rows: newArray(file, info.GetRows(), rowBytes), groups: newArray(file, info.GetGroups(), boundsBytes),
		losses: newArray(file, info.GetLosses(), lossBytes), counts: newArray(file, info.GetCounts(), countBytes), tenantLosses: newArray(file, info.GetTenantLosses(), lossBytes),
		keys: newTable(file, info.GetKeys(), size), terms: newTable(file, info.GetTerms(), size), sites: newTable(file, info.GetSites(), size),
	}
	r.keys.cacheDirectory(maxCachedDirectoryBytes)
	r.userCount.Store(1)
	return r
}

func openRun(directory string, info *pb.IndexRun) (*run, error) {
	file, err := os.Open(filepath.Join(directory, formatRunName(info.GetId())))
	if err != nil {
		return nil, err
	}
	return newRun(&pagedFile{file: file, id: info.GetId()}, info), nil
}

func releaseRuns(runs []*run) {
	for _, r := range runs {
		if r.userCount.Add(-1) == 0 {
			_ = r.file.Close() // It has been synced.
		}
	}
}

// checkRuns returns an error if a read of one of runs has failed.
func checkRuns(runs []*run) error {
	for _, r := range runs {
		if err := r.getError(); err != nil {
			return fmt.Errorf("%w: %w", ErrStale, err)
		}
	}
	return nil
}

// runContent has the sections of a run that are not derived from others. They are read in the order of the fields.
type runContent struct {
	rows                 iter.Seq[[]byte]
	lossCount            int64
	losses, tenantLosses iter.Seq[[]byte]
	keys, terms, sites   tableContent
}

// writeRun returns a run whose content is durable, but not its name.
func writeRun(directory string, content runContent) (*run, error) {
	info := &pb.IndexRun{Id: rand.Uint64()}
	created, err := os.OpenFile(filepath.Join(directory, formatRunName(info.GetId())), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	output := newPageWriter(&pagedFile{file: created, id: info.GetId()}, 0)
	writeRows(output, content.rows, info)
	writeLosses(output, content, info)
	info.TenantLosses = writeArray(output, content.tenantLosses, func([]byte) {})
	info.Keys, info.Terms, info.Sites = writeTable(output, content.keys), writeTable(output, content.terms), writeTable(output, content.sites)
	output.flush()
	info.Size = output.offset / payloadBytes * pageBytes
	if err := errors.Join(output.file.getError(), created.Sync()); err != nil {
		return nil, errors.Join(err, created.Close(), os.Remove(created.Name()))
	}
	return newRun(output.file, info), nil
}

func writeArray(output *pageWriter, records iter.Seq[[]byte], observe func(record []byte)) *pb.IndexSection {
	section := &pb.IndexSection{Offset: output.offset}
	for record := range records {
		output.write(record)
		observe(record)
		section.Count++
	}
	return section
}

func writeRows(output *pageWriter, rows iter.Seq[[]byte], info *pb.IndexRun) {
	var groups []bounds
	rowCount := 0
	info.Rows = writeArray(output, rows, func(row []byte) {
		if rowCount%groupRowCount == 0 {
			groups = append(groups, emptyBounds)
		}
		groups[len(groups)-1], rowCount = groups[len(groups)-1].join(getRowBounds(row)), rowCount+1
	})
	total := emptyBounds
	info.Groups = &pb.IndexSection{Offset: output.offset, Count: int64(len(groups))}
	for _, group := range groups {
		output.write(group.encode())
		total = total.join(group)
	}
	info.Bounds = total.encode()
}

func writeLosses(output *pageWriter, content runContent, info *pb.IndexRun) {
	counts := newPageWriter(output.file, output.offset+content.lossCount*lossBytes)
	info.Counts = &pb.IndexSection{Offset: counts.offset}
	var sum rank
	var encoded []byte
	writeCount := func() {
		if sum.traceCount > 0 {
			encoded = appendFields(encoded[:0], sum.key, sum.traceCount, sum.lastTime)
			counts.write(encoded)
			info.Counts.Count++
		}
	}
	info.Losses = writeArray(output, content.losses, func(record []byte) {
		current := decodeLoss(record, keyFirst)
		if current.key != sum.key {
			writeCount()
			sum = rank{key: current.key}
		}
		sum.traceCount, sum.lastTime = sum.traceCount+1, max(sum.lastTime, current.time)
	})
	writeCount()
	output.flush()
	*output = *counts
}

type posting struct {
	term    uint64
	ordinal uint32
}

// buildRunContent reorders summaries.
func buildRunContent(summaries []*Summary) (runContent, error) {
	slices.SortFunc(summaries, func(a, b *Summary) int { return cmp.Compare(a.Tag, b.Tag) })
	keys, terms := make([]posting, 0, len(summaries)), make([]posting, 0, 10*len(summaries))
	var losses []loss
	var summaryTerms []uint64
	sites := map[uint64][]byte{}
	for ordinal, summary := range summaries {
		if hash := summary.IdempotencyHash; len(hash) > 0 {
			keys = append(keys, posting{hashFields(keyTerm, string(hash)), uint32(ordinal)})
		}
		summaryTerms = appendTerms(summaryTerms[:0], summary)
		for _, term := range summaryTerms {
			terms = append(terms, posting{term, uint32(ordinal)})
		}
		if summary.IsRepeated {
			continue
		}
		for _, share := range summary.Incidents {
			site, err := encodeSite(share)
			if err != nil {
				return runContent{}, err
			}
			added := newLoss(summary, share)
			added.site = xxhash.Sum64(site)
			losses, sites[added.site] = append(losses, added), site
		}
	}
	return runContent{
		rows: encodeRecords(summaries, appendRow), lossCount: int64(len(losses)),
		losses: encodeLosses(losses, keyFirst), tenantLosses: encodeLosses(losses, tenantFirst),
		keys: encodePostings(keys, len(summaries)), terms: encodePostings(terms, len(summaries)),
		sites: tableContent{int64(len(sites)), func(yield func(uint64, []byte) bool) {
			for _, key := range slices.Sorted(maps.Keys(sites)) {
				if !yield(key, sites[key]) {
					return
				}
			}
		}},
	}, nil
}

func encodeRecords[Value *Summary | loss](values []Value, appendRecord func([]byte, Value) []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var record []byte
		for _, value := range values {
			if record = appendRecord(record[:0], value); !yield(record) {
				return
			}
		}
	}
}

func encodeLosses(losses []loss, order lossOrder) iter.Seq[[]byte] {
	sorted := slices.Clone(losses)
	slices.SortFunc(sorted, func(a, b loss) int {
		majorA, minorA := a.getSortFields(order)
		majorB, minorB := b.getSortFields(order)
		return cmp.Or(cmp.Compare(majorA, majorB), cmp.Compare(minorA, minorB))
	})
	return encodeRecords(sorted, func(record []byte, current loss) []byte { return appendLoss(record, current, order) })
}

// encodePostings reorders postings.
func encodePostings(postings []posting, rowCount int) tableContent {
	slices.SortFunc(postings, func(a, b posting) int { return cmp.Compare(a.term, b.term) })
	return tableContent{int64(len(postings)), func(yield func(uint64, []byte) bool) {
		builder := postingsBuilder{bitmapBytes: getBitmapBytes(int64(rowCount))}
		for index, current := range postings {
			builder.add(current.ordinal)
			if isLast := index+1 == len(postings) || postings[index+1].term != current.term; isLast && !yield(current.term, builder.finish()) {
				return
			}
		}
	}}
}
