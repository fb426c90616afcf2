# A rule that dropped fragments was not named

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** The verdict was `dropped`, `unknown`.

**Cause.** A visit kept one drop for all fragments, so the others passed for silent drops.

**Fix.** Each range of bytes has its own drop, and a fragment without an outcome is a gap.

**Test.** `TestEachDroppedFragmentHasItsRule`, and `reproducers/connectors/denied-fragments-name-no-rule`.

**Cost.** None.
