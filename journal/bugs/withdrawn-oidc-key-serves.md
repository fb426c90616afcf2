# A withdrawn OIDC key served for 15 minutes while the provider failed

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** Known keys were kept through a failure. A controller cannot tell a failing provider that has withdrawn a key from one that has not, so the two promises contradicted each other.

**Failed attempt.** No key served for more than a minute after its fetch. Every failure of the key endpoint that outlasted that minute then locked all OIDC callers out, as a network incident would.
That takes one ordinary fault, and the bug takes a withdrawal during that fault, so the change was undone. No rule can keep both promises.

**Test.** `TestWithdrawnOIDCKeyIsRefusedWhileTheProviderFails`, expected to fail.

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
