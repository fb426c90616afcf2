# A hidden rule became visible when its backend left the switch

**Found by** an independent, model-run test of [a fix](inbound-overlap-shows-foreign-rule.md).

**How it showed.** After another tenant's backend had migrated or been deleted, a limited token read its rule in a finished inbound trace.

**Cause.** Only the current inventory was asked for the overlap. A submission recorded overlaps only up to 50,000 NICs, and not if a NIC had the peer's address.

**Fix.** Every inbound trace records who else has the traced NIC's addresses on its switch, its network's routers and gateways, and its senders' switches. A recorded overlap hides the rule, as a current one does.

**Cost.** One lookup for each such switch and address at the submission.

**Not covered.** A backend that arrives after the submission and leaves before the reading is in neither inventory. `TestRuleOfABackendThatSharedNoSwitchAtTheSubmissionStaysHidden` is expected to fail.

**Test.** `TestRuleTowardTheTracedNICIsShownOnlyIfItIsKnownToBeOwn`.
