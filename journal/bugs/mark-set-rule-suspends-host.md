# A set or a range of unrelated marks stopped tracing on its host

**Found by** an independent, model-run test of the check for rules on `skb->mark`.

**How it showed.** `meta mark { 1, 2 } accept` made every trace on the host `hop_not_armed`. So did a range and a verdict map.

**Cause.** The check understood only a comparison for equality, and took every other use for one that the agent's bits change.

**Fix.** Each key of an anonymous set or map counts as such a comparison. A range is harmless if it lies below the agent's bits and above every value that other rules can add to a marked packet. That includes negated ranges, sets of ranges, and named sets that no rule updates. Any other use, such as saving the mark, makes the agent [use `skb->tc_index`](rule-on-mark-bits-drops-traced-packets.md), and no longer stops tracing.

**Test.** `TestSetOrRangeIsAReaderOnlyIfTheAgentsBitsChangeItsResult`, `TestNamedSetOfUnrelatedMarksIsNoReader`, `TestLinuxConformsBesideARuleThatSavesTheMark`, and `reproducers/connectors/mark-set-rule-suspends-host`.
