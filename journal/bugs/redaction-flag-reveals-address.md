# `is_redacted` told another tenant's public address from an unknown one

**Found by** an independent, model-run test of access control.

**Cause.** The evidence names a listed destination even if no packet was sent, and was removed only then.

**Fix.** A trace without packets has no evidence for a limited caller unless its peer is the caller's. With packets, the path's switches tell the two apart, as the manual says.

**Test.** The reproducer.
