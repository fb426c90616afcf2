# Untrue `no_traffic` when the source of an inbound trace had migrated

**Found by** an independent, model-run test of recorded histories.

**How it showed.** "No packet matched", although over 1,000 did.

**Cause.** Only the first of a NIC's origins was moved, and the proof took any later origin with the same port for the successor of all.

**Fix.** Every origin of the NIC moves. From evidence format 4 on, a successor must have the same selector too.

**Test.** `TestEverySelectorOfANICFollowsItThereAndBack`, and the reproducer.
