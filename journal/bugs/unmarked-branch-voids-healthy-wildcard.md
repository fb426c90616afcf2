# Connections on an unmarked branch counted as missing

**Found by** an independent, model-run test of [a fix](wait-for-loss-ignores-outage-of-many-connections.md).

**How it showed.** 6 of 8 healthy wildcards were `sample_incomplete`, with 16 packets missing at a healthy router.

**Cause.** One balanced interval was taken as proof that a hop's counters cover all its exits. Occasional connections took another ECMP branch.

**Fix.** A hop is compared only if it keeps the destination address, and its marks leave for the host of the one destination VM. `marking/unmarked-branch-voids-healthy-wildcard` and `marking/unlisted-branch-voids-healthy-wildcard` show it.

**Failed attempt.** A next hop without an alternative in the inventory was taken for the only exit. The inventory need not list routers.

**Cost.** An outage between two marks in any other hop is missed, as before that fix.
