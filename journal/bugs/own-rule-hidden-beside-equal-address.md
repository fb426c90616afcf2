# A neighbour with the same private address hid a tenant's own rule

**Found by** an independent, model-run test of [a fix](inbound-overlap-shows-foreign-rule.md), which caused it.

**How it showed.** The rule that denied an inbound flow to a public address, or the replies through a NAT, was `(hidden)`.

**Cause.** Every translated address that another tenant has on the switch counted as ambiguous.

**Fix.** Only inbound traces make that check: a reply returns to the NIC that opened the connection. `TestRuleTowardTheTracedNICIsShownOnlyIfItIsKnownToBeOwn` shows it.

**Open.** If the switch reports no port for the denial, the inbound case has the same records and inventory as `access/inbound-overlap-shows-foreign-rule`, where the rule is the neighbour's. No reader can show one and hide the other, so both are hidden. `access/own-rule-hidden-beside-equal-address` is expected to fail.

**Later.** [rule-owners](../rule-owners.md) replaces this design.
