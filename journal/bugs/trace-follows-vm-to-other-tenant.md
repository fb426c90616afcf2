# A running trace followed its VM into another tenant

**Found by** an independent, model-run test of access control.

**Cause.** The tenant was checked only at the submission, and a migrated NIC was looked up by name.

**Fix.** The lookup is restricted to the trace's tenant, so the trace ends without following.

**Tests.** The reproducer.
