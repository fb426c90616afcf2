# A limited token's list timed out for a tenant with 2,000 networks

**Found by** an independent, model-run test of access control.

**Cause.** Each tuple of each trace searched all the tenant's networks again.

**Fix.** The traces of one reply share a view of the inventory and its results.

**Test.** The reproducer.
