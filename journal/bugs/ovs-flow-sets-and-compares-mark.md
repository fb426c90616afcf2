# A flow that sets and then compares pkt_mark drops marked packets

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** 20 of 20 marked packets of a healthy flow were dropped, and the verdict was `records_incomplete`.

**Cause.** The agent reads only the matches of Open vSwitch's flows. It takes an exact match of 1 for one that no traced packet can meet, although a masked write precedes it.

**Fix.** None yet. `connectors/ovs-flow-sets-and-compares-mark` is expected to fail. Left to try: reading the masked writes from the actions, or taking every exact match of a nonzero value for a reader.
