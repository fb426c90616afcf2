package evidence

import (
	"slices"
	"sort"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// span is the sequence numbers from first to end - 1.
type span struct{ first, end uint32 }

// sequenceSet is a sorted list of spans that neither overlap nor touch.
type sequenceSet []span

func newSequenceSet(ranges []*pb.Range) sequenceSet {
	var set sequenceSet
	for _, stored := range ranges {
		set = set.add(span{stored.GetFirst(), stored.GetFirst() + stored.GetCount()})
	}
	return set
}

// search returns the index of the first span whose end is at least sequence.
func (s sequenceSet) search(sequence uint32) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end >= sequence })
}

func (s sequenceSet) contains(sequence uint32) bool {
	if len(s) == 0 || sequence >= s[len(s)-1].end {
		return false
	}
	return s[s.search(sequence+1)].first <= sequence
}

func (s sequenceSet) add(added span) sequenceSet {
	if added.first >= added.end {
		return s
	}
	if last := len(s) - 1; last >= 0 && s[last].end == added.first {
		s[last].end = added.end
		return s
	}
	start := s.search(added.first)
	end := start
	for ; end < len(s) && s[end].first <= added.end; end++ {
		added = span{min(added.first, s[end].first), max(added.end, s[end].end)}
	}
	return slices.Replace(s, start, end, added)
}

func (s sequenceSet) union(other sequenceSet) sequenceSet {
	result := slices.Clone(s)
	for _, added := range other {
		result = result.add(added)
	}
	return result
}

// countPrefix returns the lowest sequence number that is not in s.
func (s sequenceSet) countPrefix() uint32 {
	if len(s) == 0 || s[0].first > 0 {
		return 0
	}
	return s[0].end
}

func (s sequenceSet) encode() []*pb.Range {
	var ranges []*pb.Range
	for _, held := range s {
		ranges = append(ranges, &pb.Range{First: held.first, Count: held.end - held.first})
	}
	return ranges
}
