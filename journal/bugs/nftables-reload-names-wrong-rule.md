# A firewall reload made a verdict blame an `accept` rule

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** A denial named a rule that did not exist when the packet was dropped.

**Cause.** The handle was looked up in the current ruleset, and a recreated table numbers its rules anew.

**Fix.** A rule is named only if its table has had no deletion between the verdict and the listing. Otherwise the denial has `is_rule_unknown`.

**Test.** `TestReloadedRulesetNamesNoOtherRule`, and `reproducers/connectors/nftables-reload-names-wrong-rule`.

**Cost.** One more run of `nft` for each rule that is read.
