package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// admitAll admits traces of submitter until one is refused, and returns their owners.
func admitAll(counts *admissionCounts, submitter string, tenantCount int, limits AdmissionLimits) (owners []TraceOwner) {
	for {
		owner := TraceOwner{Tenant: fmt.Sprint("tenant-", len(owners)%tenantCount), Submitter: submitter}
		if counts.check(owner, limits) != nil {
			return owners
		}
		counts.add(owner, 1)
		owners = append(owners, owner)
	}
}

func TestGreedySubmittersLeaveSlotsForOthers(t *testing.T) {
	limits := AdmissionLimits{TotalCount: 20000, TenantCount: 5000}
	for tenantCount, limit := range map[int]int{1: limits.TenantCount, 100: limits.TotalCount} {
		var counts admissionCounts
		if admittedCount := len(admitAll(&counts, "first", tenantCount, limits)); admittedCount < limit*93/100 {
			t.Errorf("a submitter alone got %d of %d slots, expected at least 93%%", admittedCount, limit)
		}
		for index := range 10 {
			if len(admitAll(&counts, fmt.Sprint("later-", index), tenantCount, limits)) == 0 {
				t.Errorf("limit %d: submitter %d got no slot", limit, index+2)
			}
		}
	}
}

func TestCompetingSubmittersConvergeOnEqualShares(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, seed))
	limits := AdmissionLimits{TotalCount: 2000, TenantCount: 100000}
	var counts admissionCounts
	var running []TraceOwner
	for range 10 * limits.TotalCount {
		// The first submitter started earlier, and is first to ask for every freed slot.
		running = append(running, admitAll(&counts, "first", 1, limits)...)
		running = append(running, admitAll(&counts, "second", 1, limits)...)
		index := random.IntN(len(running))
		counts.add(running[index], -1)
		running[index], running = running[len(running)-1], running[:len(running)-1]
	}
	if shares := counts.total.countsBySubmitter; shares["second"] < shares["first"]*9/10 || len(running) < limits.TotalCount*9/10 {
		t.Errorf("seed %d: shares are %v, expected nearly equal ones of nearly %d", seed, shares, limits.TotalCount)
	}
	for _, owner := range running {
		counts.add(owner, -1)
	}
	if len(counts.poolsByTenant) > 0 || len(counts.total.countsBySubmitter) > 0 {
		t.Errorf("counts are %+v without running traces, expected none", counts)
	}
}
