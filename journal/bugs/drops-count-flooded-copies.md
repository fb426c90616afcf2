# The drop history counted flooded copies of delivered packets

**Found by** an independent, model-run test of real hosts.

**How it showed.** A flooded flow arrived in full. Its sender's history had every packet as dropped, because a bystander's firewall dropped the copies.

**Cause.** Only the copies of multicast and broadcasts were left out.

**Fix.** A drop at a member of a bridge counts only if the bridge has the destination there, or the port's guest is known to have that address. Otherwise it gives the gap `gap_unproven_drops`. See [the design](../freed-buffers.md).

**Test.** `hosts/drops-count-flooded-copies`, and `hosts/drops-equal-guest-loss --flood`.

**Cost.** Real drops of a flooded flow are a gap, and no longer a count, at a port that does not show its guest's address.
