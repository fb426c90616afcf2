# A used join token admitted a second key

**Found by** an independent, model-run test of access control.

**Cause.** `key_time` advanced only when the key changed, so a token that the known key had used was still newer than it.

**Fix.** It also advances to the issue time of each token that the known key uses.

**Tests.** `TestTokenThatTheKnownKeyHasUsedAdmitsNoOther`, and the reproducer.
