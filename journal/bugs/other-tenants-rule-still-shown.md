# A limited token read another tenant's rule, with a prefix or after a migration

**Found by** an independent, model-run test of the access fixes.

**Cause.** The owner of the peer's address was looked up only for a request with one address. A rule at the traced NIC's switch is shown unless that owner is on the switch when the trace is read.

**Fix.** Each address of the prefix that packets had is looked up. `TestPrefixDoesNotRevealAnotherTenant` shows that.

**Second fix.** The rule was still shown after the peer had left the switch, and for a peered tenant's private address. A trace now stores `PeerOwners`: the NICs that could be its far end at the submission.
A rule at the traced NIC's switch is shown only if that record, the peer's owner or a tunnel excludes another tenant. A node's one tuple stands for a site of a prefix only if the site has all the node's packets.

**Rejected.** Hiding every rule at that switch hides the caller's egress rules. Deciding at the verdict's commit makes commits wait for the inventory. A port in the switch's report would be exact, but
Open vSwitch's deny hook and the lab's switch-wide rules have none.

**Cost.** The inventory has no stored index by switch. One is built in memory up to 50,000 NICs. Beyond that, and in traces of 0.2.0, the caller's own egress rule is hidden for a prefix or an unlisted private address.

**Third fix.** If the switch itself translated an unlisted address to another tenant's local VM, the verdict equalled that for the caller's own egress rule. The evidence did not: an error record has the translated tuple.
A site now has one `refused_packet`, whose ends decide. One packet suffices, because a rule that refuses a packet between two ends of the caller applies to the caller. It also separates own and foreign backends on one host, for which a node has one tuple.
A verdict of 0.2.0 lacks it, so its rule is shown only for packets that arrived for a NIC of the traced network. Tests: `TestLimitedCallerSeesNoRuleOfAForeignBackendOnItsSwitch`, and `marking/wildcard-shows-foreign-backend-address --local`.

**Tests.** `TestRuleAtTheTracedSwitchFollowsTheInventoryOfTheSubmission`, `TestLimitedCallerSeesNoRuleOfAPeeredTenantOnItsSwitch`, and the reproducer.
