package evidence

// listOmitted returns the sequence numbers of the records of e that are neither summarized nor in a gap.
func (e *Epoch) listOmitted(summarized sequenceSet) (omitted sequenceSet) {
	listed := summarized.union(nil)
	for _, gap := range e.facts.GetGaps() {
		listed = listed.add(span{gap.GetFirstSequence(), gap.GetFirstSequence() + gap.GetRecordCount()})
	}
	// Each span of listed lies within one of e.accounted.
	for _, held := range e.accounted {
		first := held.first
		for ; len(listed) > 0 && listed[0].end <= held.end; listed = listed[1:] {
			if first < listed[0].first {
				omitted = append(omitted, span{first, listed[0].first})
			}
			first = max(first, listed[0].end)
		}
		if first < held.end {
			omitted = append(omitted, span{first, held.end})
		}
	}
	return omitted
}
