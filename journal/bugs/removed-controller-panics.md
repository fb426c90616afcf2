# A running controller panicked when it was removed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** It exited with `panic: failed to find local ID in cluster members`.

**Cause.** etcd's `Status` panics between the applying of its member's removal and the stop of that member, and the controller calls it for the size of the store.

**Fix.** The in-process client returns that panic as an error.

**Test.** `TestTheStatusOfARemovedMemberIsAnError`, and `reproducers/operator/removed-controller-panics`.

**Rejected.** Checking the membership first, which leaves a window.
