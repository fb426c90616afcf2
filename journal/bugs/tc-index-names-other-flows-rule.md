# With `skb->tc_index`, a denial named another flow's rule

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** One packet got the rule that had dropped another VM's packet.

**Cause.** Verdicts of nftables are found by `skb->mark`, to which the host itself had given the value of the slot.

**Fix.** A packet whose slot is in `skb->tc_index` takes no such verdict.

**Test.** `reproducers/connectors/tc-index-names-other-flows-rule`.

**Cost.** None.
