# An ifb at the egress made a queue's drops unproven

**Found by** an independent, model-run test of real hosts.

**How it showed.** With the underlay's egress redirected to an ifb, 40% loss in its shaper gave `records_incomplete` after 45 s. The history showed the drops of a port's ifb as sent by that port.

**Cause.** The ifb returns a packet to the egress program, which reported a second copy. It also replaces the input interface.

**Fix.** The program skips a packet that an ifb has returned. The history takes the redirecting interface for the output.

**Test.** `hosts/ifb-voids-underlay-queue-drops`, and `hosts/drops-equal-guest-loss --ifb`.

**Cost.** One more read of kernel memory for each marked or counted packet at the egress.
