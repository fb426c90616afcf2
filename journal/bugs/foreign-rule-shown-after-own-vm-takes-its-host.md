# A hidden rule became visible when the traced VM moved to its switch

**Found by** an independent, model-run test of [a fix](foreign-rule-returns-after-migration.md).

**How it showed.** Another tenant's backend with the traced NIC's private address denied an inbound flow. It was removed, the traced VM migrated to its host, and the old trace showed its rule.

**Cause.** The NIC's current switch was trusted, although no overlap had been recorded for it.

**Fix.** For a translated inbound packet, only the switch at the submission counts, and those that reported the NIC's port.

**Cost.** After a migration during the trace, a denial at the new host is hidden unless that reported the port.

**Tests.** `TestRuleAtABackendIsShownOnlyIfThatWasOwnAtTheSubmission`, and the tester's script.

**Open.** Another own NIC that replaces the backend has the same effect. Telling it from an own backend behind an unlisted address needs the inventory's history. `TestRuleOfABackendThatSharedNoSwitchAtTheSubmissionStaysHidden` is expected to fail.

**Later.** [rule-owners](../rule-owners.md) replaces this design.
