# A flow that sets and then compares pkt_mark drops marked packets

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** 20 of 20 marked packets of a healthy flow were dropped, and the verdict was `records_incomplete`.

**Cause.** The agent reads only the matches of Open vSwitch's flows. It takes an exact match of 1 for one that no traced packet can meet, although a masked write precedes it.

**Fix.** While a flow, rule, filter or policy compares the agent's bits with a value that only a partial write could give a marked packet, the agent lists the actions of all flows and groups. A masked load adds its bits, and any other use of the field, such as `move` or `learn`, adds all bits.

**Rejected without a run.** Taking every exact match for a reader would cost OVN its answers beside a `pkt.mark` policy, and miss a write in Open vSwitch that nftables compares.

**Test.** `TestExactMatchReadsTheMarkBitsOnlyBesideAPartialWrite` and `connectors/ovs-flow-sets-and-compares-mark`.

**Cost.** One listing of each bridge at every refresh while such a comparison exists. OVN writes only the whole field, so flows of `br-int` with a cookie and its groups are left out. A partial write that an operator adds there is not found.
