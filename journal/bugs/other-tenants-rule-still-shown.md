# A limited token read another tenant's rule, with a prefix or after a migration

**Found by** an independent, model-run test of the access fixes.

**Cause.** The owner of the peer's address was looked up only for a request with one address. A rule at the traced NIC's switch is shown unless that owner is on the switch when the trace is read.

**Fix.** Each address of the prefix that packets had is looked up. `TestPrefixDoesNotRevealAnotherTenant` shows that.

**Second fix.** The rule was still shown after the peer had left the switch, and for a peered tenant's private address. A trace now stores `PeerOwners`: the NICs that could be its far end at the submission.
A rule at the traced NIC's switch is shown only if that record, the peer's owner or a tunnel excludes another tenant. A node's one tuple stands for a site of a prefix only if the site has all the node's packets.

**Rejected.** Hiding every rule at that switch hides the caller's egress rules. Deciding at the verdict's commit makes commits wait for the inventory. A port in the switch's report would be exact, but
Open vSwitch's deny hook and the lab's switch-wide rules have none.

**Cost.** The inventory has no stored index by switch. One is built in memory up to 50,000 NICs. Beyond that, and in traces of 0.2.0, the caller's own egress rule is hidden for a prefix or an unlisted private address.

**Open.** If the switch itself translates an unlisted address to another tenant's local VM, whose rule denies everything, the verdict equals that for the caller's own egress rule: `TestLimitedCallerSeesNoRuleOfAForeignBackendOnItsSwitch`.

**Tests.** `TestRuleAtTheTracedSwitchFollowsTheInventoryOfTheSubmission`, `TestLimitedCallerSeesNoRuleOfAPeeredTenantOnItsSwitch`, and the reproducer.
