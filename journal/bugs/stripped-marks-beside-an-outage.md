# Stripped marks were named as lost if their link had an outage at another time

**Found by** the project's simulation.

**Symptom.** A link stripped some marks, and later failed or overflowed its stalled receiver. The stripped marks were among its losses, or were all of them. That happened in 234 of 800 simulated traces with both faults.

**Cause.** One proof that the link loses packets, at any time, served for all marks that vanished on it.

**Fix.** `evidence/outages.go` finds the outages: long runs of vanished marks, discards of the receiver's NIC, and silence after the last mark. A mark outside them needs a proof from the counts between
the outages, or many anchors that show that packets keep their order. If one lacks that, or the link reorders packets, the ends of each long run are unverified too.
The span test needs a vanished mark between its anchors.

**Tests.** `TestSavedSchedules`: `link-named-3`, `-5`, `-before-stalled-receiver`, `stripped-before-overflow-*` and `first-marks-stripped-behind-a-loop`.

**Cost.** Of 800 simulated outages and stalls without stripping, 379 name the link where 393 did.

**Still open.** 3 of the 800 still count a stripped mark, and so can a link that loses and strips at the same time. Unmarked packets have no identity, so a lost mark beside a delivered packet and a stripped mark
beside a lost one give equal records. Only a digest of every unmarked packet, in each datapath, could tell them apart. `TestStrippedMarkIsNeverAmongTheLosses` shows it.

**Failed attempts.** The times of a NIC's discards did not bound an overflow, because a stalled switch reports them when it resumes. A few anchors without a surplus did not show that packets keep their order.
