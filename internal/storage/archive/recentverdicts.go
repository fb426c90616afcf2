package archive

import (
	"sort"
	"unique"
)

// maxRecentVerdictCount is 26 s at 5,000 verdicts a second, in 4 MiB.
const maxRecentVerdictCount = 1 << 17

type recentVerdict struct {
	tag uint64
	// revision is that of the verdict's entry in the log.
	revision          int64
	tenant, submitter unique.Handle[string]
}

// recentVerdicts lists verdicts in the order of the log. A copy stays valid while the original changes.
type recentVerdicts struct {
	// entries has every verdict that was stored after startRevision.
	entries       []recentVerdict
	startRevision int64
}

// add discards the oldest entry beyond maxRecentVerdictCount. revision must not fall from one call to the next.
func (r *recentVerdicts) add(tag uint64, revision int64, tenant, submitter string) {
	r.entries = append(r.entries, recentVerdict{tag: tag, revision: revision, tenant: unique.Make(tenant), submitter: unique.Make(submitter)})
	if excessCount := len(r.entries) - maxRecentVerdictCount; excessCount > 0 {
		r.startRevision, r.entries = r.entries[excessCount-1].revision, r.entries[excessCount:]
	}
}

// listAfter returns the entries that were stored after revision. isComplete is false if some have been discarded.
func (r *recentVerdicts) listAfter(revision int64) (entries []recentVerdict, isComplete bool) {
	first := sort.Search(len(r.entries), func(index int) bool { return r.entries[index].revision > revision })
	return r.entries[first:], revision >= r.startRevision
}
