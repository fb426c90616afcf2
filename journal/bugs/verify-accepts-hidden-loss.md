# `verify` accepted an export whose proven drop was replaced by an invented cause

**Found by** an independent, model-run test of the clients.

**How it showed.** With `format_version` set to 2, the altered export was VERIFIED without a notice.

**Cause.** The check of format 2 did not require that proven sites are claimed, and nothing refused later fields in it.

**Fix.** A proven loss at a hop must be claimed, evidence of format 2 with later fields is malformed, and `verify` says so whenever it applies the rules of an earlier release. Evidence is not signed, so a consistent forgery still passes.

**Test.** `TestAlteredReleasedVerdictsAreRejected`, and the reproducer.

**Cost.** None.
