package store

import (
	"fmt"
	"math"
)

// reserveDivisor makes a submitter that is alone leave 1/16 of a limit to others.
const reserveDivisor = 16

// TraceOwner is whom a running trace counts against.
type TraceOwner struct{ Tenant, Submitter string }

// AdmissionLimits are the most traces that may run.
type AdmissionLimits struct{ TotalCount, TenantCount int }

// AdmissionError is returned by Admit at a limit.
type AdmissionError struct {
	// Tenant is empty if the limit is the one for all tenants.
	Tenant string
	Limit  int
	// Submitter is set if the slots that are still free are kept for submitters with fewer than SubmitterCount traces.
	Submitter      string
	SubmitterCount int
}

func (e *AdmissionError) Error() string {
	switch {
	case e.Submitter != "" && e.Tenant != "":
		return fmt.Sprintf("caller %q has %d running traces of tenant %q; the rest of the limit of %d per tenant is kept for callers with fewer",
			e.Submitter, e.SubmitterCount, e.Tenant, e.Limit)
	case e.Submitter != "":
		return fmt.Sprintf("caller %q has %d running traces; the rest of the limit of %d is kept for callers with fewer", e.Submitter, e.SubmitterCount, e.Limit)
	case e.Tenant != "":
		return fmt.Sprintf("tenant %q has reached the limit of %d running traces per tenant", e.Tenant, e.Limit)
	}
	return fmt.Sprintf("the limit of %d running traces has been reached", e.Limit)
}

// slotPool counts the running traces under one limit.
type slotPool struct {
	count             int
	countsBySubmitter map[string]int
}

func (p *slotPool) add(submitter string, change int) {
	if p.countsBySubmitter == nil {
		p.countsBySubmitter = map[string]int{}
	}
	p.count += change
	if p.countsBySubmitter[submitter] += change; p.countsBySubmitter[submitter] == 0 {
		delete(p.countsBySubmitter, submitter)
	}
}

// check admits a submitter while more slots are free than it must leave to others. That reserve grows with the
// submitter's own count, so freed slots go to the submitter with the fewest, and competing submitters converge on equal
// shares. See journal/fair-admission.md.
func (p *slotPool) check(tenant, submitter string, limit int) error {
	submitterCount := p.countsBySubmitter[submitter]
	reservedCount := int(math.Round(math.Sqrt(float64(submitterCount)*float64(limit)) / reserveDivisor))
	switch {
	case p.count >= limit:
		return &AdmissionError{Tenant: tenant, Limit: limit}
	case submitterCount > 0 && limit-p.count <= reservedCount:
		return &AdmissionError{Tenant: tenant, Limit: limit, Submitter: submitter, SubmitterCount: submitterCount}
	}
	return nil
}

// admissionCounts counts running traces by their owners. The zero value is empty.
type admissionCounts struct {
	total         slotPool
	poolsByTenant map[string]slotPool
}

// add counts change, which is 1 or -1, against owner.
func (c *admissionCounts) add(owner TraceOwner, change int) {
	if c.poolsByTenant == nil {
		c.poolsByTenant = map[string]slotPool{}
	}
	c.total.add(owner.Submitter, change)
	pool := c.poolsByTenant[owner.Tenant]
	pool.add(owner.Submitter, change)
	if c.poolsByTenant[owner.Tenant] = pool; pool.count == 0 {
		delete(c.poolsByTenant, owner.Tenant)
	}
}

func (c *admissionCounts) checkTotal(submitter string, limits AdmissionLimits) error {
	return c.total.check("", submitter, limits.TotalCount)
}

// check returns an *AdmissionError if owner may not have another trace.
func (c *admissionCounts) check(owner TraceOwner, limits AdmissionLimits) error {
	pool := c.poolsByTenant[owner.Tenant]
	if err := pool.check(owner.Tenant, owner.Submitter, limits.TenantCount); err != nil {
		return err
	}
	return c.checkTotal(owner.Submitter, limits)
}
