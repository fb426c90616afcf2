# An output in a group's bucket looked like a drop in Open vSwitch

**Found by** a model-run test of the fix for marks above the MTU.

**How it showed.** A packet that the guest received had an arrival and no gap, which proves a silent drop at the hop.

**Cause.** A bucket and `write_actions` are action sets, in which an output replaces a resubmit. The hook never ran, but the audit saw it before the output.

**Fix.** The audit takes every output in an action set as unhooked, so such a packet is a gap and the agent logs the group or flow.

**Test.** `TestDeliveryFromAnActionSetIsNoSilentDrop`.

**Cost.** Silent drops on such a bridge are inconclusive until its buckets resubmit to a flow with the hook.
