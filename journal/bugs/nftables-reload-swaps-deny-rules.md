# A firewall reload made a verdict name another flow's deny rule

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** 11 or 12 of 12 verdicts had a second site with the other flow's rule.

**Cause.** New rules give verdicts before their transaction sends its deletion messages, and a cached description was used without a check.

**Fix.** Each denial waits for a running transaction with an empty netlink batch. It has its rule only if the table has had no deletion since the packet entered the ruleset.

**Test.** `TestRuleIsUnknownIfItsVerdictIsAmbiguous`, and `reproducers/connectors/nftables-reload-swaps-deny-rules`.

**Cost.** A packet that is dropped shortly before a reload has `is_rule_unknown`.
