package index

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listing is the state of one List.
type listing struct {
	*View
	query   *Query
	clauses [][]uint64
	// endPosition is an exclusive upper bound on the position.
	endPosition uint64
	// candidates and clauseUnion are reused for each run.
	candidates, clauseUnion bitmap
	groupReader             pageReader
}

// List returns up to limit traces, in descending order of tag, that match query or whose terms have the same hashes.
func (v *View) List(ctx context.Context, query *Query, limit int) (entries []Entry, err error) {
	if query.RunningOnly {
		return nil, nil
	}
	listings := []*listing{{View: v, query: query, clauses: query.listClauses(), endPosition: math.MaxUint64}}
	widened := *query
	addWidenedListing := func(endPosition uint64) {
		if endPosition <= v.head.GetStartPosition() {
			return
		}
		if clauses := widened.listClauses(); len(clauses) < len(listings[0].clauses) {
			listings = append(listings, &listing{View: v, query: query, clauses: clauses, endPosition: endPosition})
		}
	}
	widened.SwitchID, widened.NoteWords = "", nil
	addWidenedListing(query.TermPosition)
	widened.Tenant, widened.Submitter = "", ""
	addWidenedListing(query.FoldedPosition)
	runs := slices.SortedFunc(slices.Values(v.runs), func(a, b *run) int { return cmp.Compare(b.bounds.maxTag, a.bounds.maxTag) })
	for _, r := range runs {
		if ctx.Err() != nil || len(entries) == limit && entries[limit-1].Tag > r.bounds.maxTag {
			break
		}
		for _, l := range listings {
			if !l.mayMatch(r.bounds) || !l.selectCandidates(r) {
				continue
			}
			entries = l.appendMatches(entries, r, limit)
			slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(b.Tag, a.Tag), cmp.Compare(b.Position, a.Position)) })
			entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.Tag == b.Tag })
			entries = entries[:min(len(entries), limit)]
		}
	}
	return entries, ctx.Err()
}

// mayMatch is true if a trace within limits can match the filters that are not terms.
func (l *listing) mayMatch(limits bounds) bool {
	return limits.maxPosition >= l.head.GetStartPosition() && l.query.overlaps(limits)
}

// selectCandidates sets candidates to the rows of r with a term of every clause, and returns false if there are none.
func (l *listing) selectCandidates(r *run) bool {
	for index, terms := range l.clauses {
		l.clauseUnion = l.clauseUnion[:0]
		for _, term := range terms {
			if postings := r.terms.get(&l.reader, term); postings != nil {
				if len(l.clauseUnion) == 0 {
					l.clauseUnion = l.clauseUnion.reset(getBitmapBytes(r.rows.count))
				}
				l.clauseUnion.addPostings(postings)
			}
		}
		if len(l.clauseUnion) == 0 || index > 0 && !l.clauseUnion.intersect(l.candidates) {
			return false
		}
		l.candidates, l.clauseUnion = l.clauseUnion, l.candidates
	}
	return true
}

// findCandidate returns the greatest ordinal of a candidate below end, or -1.
func (l *listing) findCandidate(end int64) int64 {
	if len(l.clauses) == 0 {
		return end - 1
	}
	return l.candidates.findLast(end)
}

// appendMatches appends the last limit matches of r.
func (l *listing) appendMatches(entries []Entry, r *run, limit int) []Entry {
	end := r.rows.count
	if before := l.query.BeforeTag; before != 0 && before <= r.bounds.maxTag {
		end = r.rows.countBelow(&l.reader, tagField, before)
	}
	// lastTag is 0 at first, which is no tag.
	for lastTag := uint64(0); limit > 0; {
		if end = l.findCandidate(end); end < 0 {
			break
		}
		if group := end / groupRowCount; !l.mayMatch(decodeBounds(r.groups.get(&l.groupReader, group))) {
			end = group * groupRowCount
		} else if row := r.rows.get(&l.reader, end); getField(row, tagField) != lastTag && getEntry(row).Position < l.endPosition && l.mayMatch(getRowBounds(row)) {
			entries, lastTag, limit = append(entries, getEntry(row)), getField(row, tagField), limit-1
		}
	}
	return entries
}

// IsDamaged reports whether the request or the verdict of s could not be decoded, so that no filter on it matches and no incident has it.
func (s *Summary) IsDamaged() bool {
	return s.IsRequestDamaged || s.HasVerdict && s.Outcome == pb.Outcome_outcome_unspecified
}

// CountDamaged returns the number of traces with a tag from firstTag to lastTag whose summary IsDamaged, and whose verdict
// time is unknown or not before since.
func (v *View) CountDamaged(since time.Time, firstTag, lastTag uint64) uint64 {
	return v.countTerm(hashFields(outcomeTerm, pb.Outcome_outcome_unspecified.String()), since, firstTag, lastTag)
}

// CountDamagedRequests returns the number of traces whose summary has IsRequestDamaged.
func (v *View) CountDamagedRequests() uint64 {
	return v.countTerm(hashFields(damagedRequestTerm), time.Time{}, 0, math.MaxUint64)
}

func (v *View) countTerm(term uint64, since time.Time, firstTag, lastTag uint64) (count uint64) {
	var rowReader pageReader
	for _, r := range v.runs {
		if r.bounds.maxTag < firstTag || r.bounds.minTag > lastTag {
			continue
		}
		visitPostings(r.terms.get(&v.reader, term), getBitmapBytes(r.rows.count), func(ordinal uint32) {
			row := getRowBounds(r.rows.get(&rowReader, int64(ordinal)))
			if row.maxPosition >= v.head.GetStartPosition() && firstTag <= row.minTag && row.minTag <= lastTag && (row.minVerdictTime == 0 || row.minVerdictTime >= since.UnixMilli()) {
				count++
			}
		})
	}
	return count
}
