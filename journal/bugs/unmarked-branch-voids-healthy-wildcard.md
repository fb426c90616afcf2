# Connections on an unmarked branch counted as missing

**Found by** an independent, model-run test of [a fix](wait-for-loss-ignores-outage-of-many-connections.md).

**How it showed.** 6 of 8 healthy wildcards were `sample_incomplete`, with 16 packets missing at a healthy router.

**Cause.** One balanced interval was taken as proof that a hop's counters cover all its exits. Occasional connections took another ECMP branch.

**Fix.** A hop is compared only if it keeps the destination address, and its marks leave for one switch that has no alternative in the inventory. `marking/unmarked-branch-voids-healthy-wildcard` shows it.

**Cost.** An outage between two marks in any other hop is missed, as before that fix.
