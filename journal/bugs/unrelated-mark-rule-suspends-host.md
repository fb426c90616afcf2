# An unrelated rule on `skb->mark` stopped tracing on its host

**Found by** an independent, model-run test of the check for such rules.

**Symptom.** WireGuard's rule for the mark 51820 made every trace `hop_not_armed`.

**Cause.** The check ignored the compared value.

**Fix.** A guest's packet starts without a mark. A comparison with a value that is not 0 and has none of the agent's bits counts only if other rules can add that value to a marked packet.

**Tests.** `TestAgentAvoidsItsMarkBitsOnlyWhileARuleReadsThem`, whose two comparisons with 9 now compare with 0, and the reproducer `connectors/unrelated-mark-rule-suspends-host`.
