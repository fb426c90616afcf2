package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxStepCount = 8

// cursor moves in descending order over the keys that end with a complemented number.
type cursor struct {
	iterator *pebble.Iterator
	key      []byte // The last key that was sought.
	isMoved  bool
	// number is that of the current key, if isValid.
	number  uint64
	isValid bool
}

// cursorSet closes the cursors of one read.
type cursorSet struct {
	view    *View
	cursors []*cursor
	err     error
}

// open returns a cursor over the keys with kind and prefix. It is empty after an error, which close returns.
func (s *cursorSet) open(kind byte, prefix ...uint64) *cursor {
	key := formatKey(kind, append(prefix, maxNumber)...)
	iterator, err := s.view.snapshot.NewIter(&pebble.IterOptions{LowerBound: formatKey(kind, prefix...), UpperBound: append(bytes.Clone(key), 0)})
	if err != nil {
		s.err = err
		return &cursor{}
	}
	s.cursors = append(s.cursors, &cursor{iterator: iterator, key: key})
	return s.cursors[len(s.cursors)-1]
}

func (s *cursorSet) close() error {
	for _, current := range s.cursors {
		s.err = errors.Join(s.err, current.iterator.Close())
	}
	return s.err
}

// seek moves to the greatest number that is at most limit, which must not exceed an earlier one.
func (c *cursor) seek(limit uint64) (number uint64, found bool) {
	if c.iterator == nil || c.isMoved && (!c.isValid || c.number <= limit) {
		return c.number, c.isValid
	}
	// A dense term has a key for most chunks, and a step costs a tenth of a search.
	for range maxStepCount {
		if !c.isMoved || c.number-limit > maxStepCount {
			break
		}
		if c.update(c.iterator.Next()); !c.isValid || c.number <= limit {
			return c.number, c.isValid
		}
	}
	binary.BigEndian.PutUint64(c.key[len(c.key)-8:], ^limit)
	c.update(c.iterator.SeekGE(c.key))
	return c.number, c.isValid
}

func (c *cursor) update(isValid bool) {
	if c.isMoved, c.isValid = true, isValid; isValid {
		c.number = ^parseKey(c.iterator.Key(), len(c.key)/8-1)
	}
}

// get is seek for exactly number. It returns nil if that is absent.
func (c *cursor) get(number uint64) []byte {
	if current, found := c.seek(number); !found || current != number {
		return nil
	}
	value, _ := c.iterator.ValueAndErr() // The iterator keeps the error for Close.
	return value
}

// listing is the state of one List.
type listing struct {
	view  *View
	query *Query
	// clauses has the cursors of the terms of Query.listClauses.
	clauses                        [][]*cursor
	chunkBounds, groupBounds, rows *cursor
	candidates, clauseUnion        bitmap
}

// List returns up to limit traces that match query, in descending order of tag.
func (v *View) List(ctx context.Context, query *Query, limit int) (summaries []*pb.TraceSummary, err error) {
	if query.RunningOnly {
		return nil, nil
	}
	cursors := &cursorSet{view: v}
	defer func() { err = errors.Join(err, cursors.close()) }()
	l := &listing{
		view: v, query: query, chunkBounds: cursors.open(boundsKind, chunkShift), groupBounds: cursors.open(boundsKind, groupShift), rows: cursors.open(rowKind),
	}
	for _, terms := range query.listClauses() {
		var clause []*cursor
		for _, term := range terms {
			clause = append(clause, cursors.open(postingsKind, term))
		}
		l.clauses = append(l.clauses, clause)
	}
	maxTag := query.BeforeTag - 1 // Without a bound it wraps around to the maximum.
	for chunk, found := l.findChunk(maxTag >> chunkShift); found; chunk, found = l.findChunk(chunk - 1) {
		if l.intersectPostings(chunk) {
			summaries, err = l.appendMatches(summaries, chunk, maxTag, limit)
		}
		if err = errors.Join(err, ctx.Err()); err != nil || len(summaries) == limit || chunk == 0 {
			break
		}
	}
	return summaries, err
}

// mayMatch is true if a trace within the encoded bounds can match. Absent bounds have no trace.
func (l *listing) mayMatch(encodedBounds []byte) bool {
	if encodedBounds == nil {
		return false
	}
	limits := decodeBounds(encodedBounds)
	return limits.maxPosition >= l.view.head.GetStartPosition() && l.query.overlapsTimes(limits)
}

// findChunk returns the greatest chunk up to limit that is within the time filters and has a term of every clause.
func (l *listing) findChunk(limit uint64) (chunk uint64, found bool) {
	hasTimeFilter := !l.query.Since.IsZero() || !l.query.Until.IsZero() || !l.query.VerdictSince.IsZero()
	for chunk, found = limit, true; ; {
		for hasTimeFilter {
			if chunk, found = l.chunkBounds.seek(chunk); !found || l.mayMatch(l.chunkBounds.get(chunk)) {
				break
			}
			if chunk == 0 {
				return 0, false
			}
			chunk--
		}
		start := chunk
		for index := 0; found && chunk == start && index < len(l.clauses); index++ {
			chunk, found = seekAny(l.clauses[index], chunk)
		}
		if !found || chunk == start {
			return chunk, found
		}
	}
}

func seekAny(cursors []*cursor, limit uint64) (greatest uint64, found bool) {
	for _, current := range cursors {
		if number, hasNumber := current.seek(limit); hasNumber {
			greatest, found = max(greatest, number), true
		}
	}
	return greatest, found
}

// intersectPostings sets candidates, and returns false if there are none.
func (l *listing) intersectPostings(chunk uint64) bool {
	for index, clause := range l.clauses {
		if index > 0 && !slices.ContainsFunc(clause, func(current *cursor) bool { return l.candidates.overlaps(current.get(chunk)) }) {
			return false
		}
		union := &l.clauseUnion
		if index == 0 {
			union = &l.candidates
		}
		clear(union[:])
		for _, current := range clause {
			union.addPostings(current.get(chunk))
		}
		if index > 0 {
			l.candidates.intersect(union)
		}
	}
	return true
}

func (l *listing) appendMatches(summaries []*pb.TraceSummary, chunk, maxTag uint64, limit int) ([]*pb.TraceSummary, error) {
	for wordIndex := bitmapBytes/8 - 1; wordIndex >= 0; wordIndex-- {
		word, firstTag := l.candidates.getWord(wordIndex), chunk<<chunkShift+uint64(wordIndex)*64
		if word == 0 || firstTag > maxTag || !l.mayMatch(l.groupBounds.get(firstTag>>groupShift)) {
			continue
		}
		for ; word != 0; word &^= 1 << (bits.Len64(word) - 1) {
			value := l.rows.get(firstTag + uint64(bits.Len64(word)-1))
			if value == nil {
				continue
			}
			summary, err := l.view.decodeRow(value)
			if err != nil {
				return nil, err
			}
			if summary != nil && l.query.Matches(summary) {
				if summaries = append(summaries, summary); len(summaries) == limit {
					return summaries, nil
				}
			}
		}
	}
	return summaries, nil
}
