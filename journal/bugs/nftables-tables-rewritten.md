# The Linux agent rewrote its nftables tables at every refresh

**Found by** the tests of rule names, which failed in 2 of 10 runs on a busy machine: a rule of iptables had its name in nftables.

**Cause.** The agent checked its two tables with one run of `nft`, and nft 1.0.6 then fails to find the first. It also lists the rule's mask as `/16`, which the check did not expect. So it rewrote them, which counted as a change of the ruleset and
caused the next check. A change during the description of a denial withholds the rule's number in iptables.

**Fix.** One run for each table, which alone left the failures as they were, and a comment that identifies the rule.

**Test.** `TestTablesAreRewrittenOnlyIfTheyAreIncomplete`.
