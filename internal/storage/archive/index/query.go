package index

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Query selects traces. A zero field matches every trace.
type Query struct {
	// VM, NIC and NoteWords are as FoldCase and SplitWords give them. VM may also be "VM/NIC".
	VM, NIC   string
	NoteWords []string
	// NotePhrases is as ListPhrases gives it, for the text of NoteWords.
	NotePhrases []string
	// Tenant, Submitter and SwitchID match in any letter case.
	Tenant, Submitter, SwitchID string
	// OtherSubmitters match in place of Submitter, if that is set.
	OtherSubmitters []string
	// AllowedTenants, unless it is nil, has the only tenants whose traces match.
	AllowedTenants []string
	Outcome        pb.Outcome
	// IncidentKeys is sorted. A trace matches if it counts in one of those incidents.
	IncidentKeys []uint64
	RunningOnly  bool
	// Since and VerdictSince are inclusive, and Until is exclusive.
	Since, Until, VerdictSince time.Time
	// BeforeTag is an exclusive upper bound on the tag.
	BeforeTag uint64
	// FoldedPosition is no filter. The traces before it may lack their folded terms, so no name or note excludes them from List.
	FoldedPosition uint64
	// TermPosition is the same for the terms of notes and switches that release 0.3.0 did not write.
	TermPosition uint64
}

// FormatIncidentKey returns the pb.Incident.Key of an incident.
func FormatIncidentKey(key uint64) string { return fmt.Sprintf("%016x", key) }

// ParseIncidentKey is the inverse of FormatIncidentKey.
func ParseIncidentKey(text string) (key uint64, isValid bool) {
	key, err := strconv.ParseUint(text, 16, 64)
	return key, err == nil && key != 0 && len(text) == 16
}

// Matches defines the filters. The postings of an index only narrow down the traces that it is called for.
func (q *Query) Matches(summary *Summary) bool {
	switch {
	case q.VM != "" && summary.VM != q.VM && (len(q.VM) != len(summary.VM)+1+len(summary.NIC) || q.VM != summary.VM+"/"+summary.NIC),
		q.NIC != "" && summary.NIC != q.NIC,
		!q.MatchesOwner(summary.Tenant, summary.Submitter),
		q.SwitchID != "" && !slices.ContainsFunc(summary.SwitchIDs, func(id string) bool { return strings.EqualFold(id, q.SwitchID) }),
		q.Outcome != pb.Outcome_outcome_unspecified && summary.Outcome != q.Outcome,
		len(q.IncidentKeys) > 0 && !slices.ContainsFunc(summary.Incidents, q.selectsShare),
		q.RunningOnly && summary.HasVerdict,
		!q.VerdictSince.IsZero() && !summary.HasVerdict,
		slices.ContainsFunc(q.NoteWords, func(word string) bool { return !containsWord(summary.NoteWords, word) }),
		slices.ContainsFunc(q.NotePhrases, func(phrase string) bool { return !strings.Contains(summary.Note, phrase) }):
		return false
	}
	return q.overlaps(bounds{minTag: summary.Tag, minSubmitTime: summary.SubmitTime, maxSubmitTime: summary.SubmitTime, maxVerdictTime: summary.VerdictTime})
}

// MatchesOwner applies only Tenant, Submitter and AllowedTenants.
func (q *Query) MatchesOwner(tenant, submitter string) bool {
	isSubmitter := func(name string) bool { return strings.EqualFold(submitter, name) }
	return (q.Tenant == "" || strings.EqualFold(tenant, q.Tenant)) && (q.Submitter == "" || isSubmitter(q.Submitter) || slices.ContainsFunc(q.OtherSubmitters, isSubmitter)) &&
		(q.AllowedTenants == nil || slices.Contains(q.AllowedTenants, tenant))
}

func (q *Query) selectsShare(share *pb.IncidentShare) bool {
	_, isSelected := slices.BinarySearch(q.IncidentKeys, share.GetKey())
	return isSelected
}

// overlaps reports whether a trace within limits can match BeforeTag and the time filters.
func (q *Query) overlaps(limits bounds) bool {
	return (q.BeforeTag == 0 || limits.minTag < q.BeforeTag) &&
		(q.Since.IsZero() || limits.maxSubmitTime >= q.Since.UnixMicro()) &&
		(q.Until.IsZero() || limits.minSubmitTime < q.Until.UnixMicro()) &&
		(q.VerdictSince.IsZero() || limits.maxVerdictTime >= q.VerdictSince.UnixMilli())
}

// listClauses returns sets of terms. A matching trace has a term of each.
func (q *Query) listClauses() [][]uint64 {
	var clauses [][]uint64
	addClause := func(kind termKind, value string) {
		if value != "" {
			clauses = append(clauses, []uint64{hashFields(kind, value)})
		}
	}
	addNameClause := func(exactKind, foldedKind termKind, name string, otherNames ...string) {
		if name != "" {
			terms := listNameTerms(exactKind, foldedKind, name)
			for _, other := range otherNames {
				terms = append(terms, listNameTerms(exactKind, foldedKind, other)...)
			}
			clauses = append(clauses, terms)
		}
	}
	// The more selective come first, so that the others are read less often.
	if q.VM != "" {
		// Either the whole value is the VM, or a slash separates the VM from the NIC.
		vmTerms, nicTerms := []uint64{hashFields(vmTerm, q.VM)}, []uint64{hashFields(vmTerm, q.VM)}
		for index, character := range q.VM {
			if character == '/' {
				vmTerms, nicTerms = append(vmTerms, hashFields(vmTerm, q.VM[:index])), append(nicTerms, hashFields(nicTerm, q.VM[index+1:]))
			}
		}
		if clauses = append(clauses, vmTerms); len(nicTerms) > 1 {
			clauses = append(clauses, nicTerms)
		}
	}
	if len(q.IncidentKeys) > 0 {
		clauses = append(clauses, q.IncidentKeys)
	}
	for _, word := range q.NoteWords {
		for _, indexed := range listIndexedWords(word) {
			// A run may have the words of a note as they were stored, which can be in the form NFD.
			clauses = append(clauses, slices.Compact([]uint64{hashFields(noteTerm, indexed), hashFields(noteTerm, norm.NFD.String(indexed))}))
		}
	}
	addNameClause(switchTerm, foldedSwitchTerm, q.SwitchID)
	addNameClause(tenantTerm, foldedTenantTerm, q.Tenant)
	if q.AllowedTenants != nil {
		var terms []uint64
		for _, tenant := range q.AllowedTenants {
			terms = append(terms, hashFields(tenantTerm, tenant))
		}
		clauses = append(clauses, terms)
	}
	addNameClause(submitterTerm, foldedSubmitterTerm, q.Submitter, q.OtherSubmitters...)
	addClause(nicTerm, q.NIC)
	if q.Outcome != pb.Outcome_outcome_unspecified {
		addClause(outcomeTerm, q.Outcome.String())
	}
	return clauses
}
