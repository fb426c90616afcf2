# An MTU black hole on one ECMP branch had no cause

**Found by** an independent, model-run test of verdicts.

**How it showed.** One router dropped its large packets and forwarded its small ones. The verdict gave an unknown reason.

**Cause.** The lost sizes were compared with all delivered packets, among them the large ones of the other branch.

**Fix.** As for [the converse](other-flows-sizes-invent-mtu-black-hole.md): they are compared with those that passed the site.

**Test.** `leads/mtu-black-hole-on-one-branch-not-reported`.

**Cost.** None.
