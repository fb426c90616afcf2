# A verdict was stored without its evidence

**Found by** an independent, model-run test of durability.

**How it showed.** At 72% of the quota, a verdict with 2.1 MB of evidence was stored without it, and could not be verified.

**Cause.** Evidence over 512 KiB was discarded above 70% of the quota.

**Fix.** A verdict of over 16 KiB waits for space together with its evidence, up to 92%; see [late-records-overrun-quota](late-records-overrun-quota.md). One that could never fit is refused, and the collector proposes an inconclusive verdict with smaller evidence.

**Test.** `TestEvidenceIsStoredWithItsVerdictNearTheQuota`, and the reproducer.

**Cost.** In a full store, such a verdict can come after its deadline.
