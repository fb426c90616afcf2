# On OVN, an ACL that rejects or logs was never named

**Found by** an independent, model-run test of the connectors, as a suspicion about flooded flows.

**How it showed.** Every such denial gave `records_incomplete`, or `delivered_elsewhere` in a flood. So did a plain drop at a VM with a remote mirror.

**Cause.** The kernel's last action for such a packet is a copy, for `ovn-controller` or for the mirror, and it then frees the packet without a drop event (`do_execute_actions`). The mirror's GRE packet also counted as a copy that may have been delivered.

**Fix.** The agent observes `ovs_dp_upcall`, which has the packet's connection and costs cached flows nothing. If a packet has no event after such a copy, it is simulated, and recorded only if a rule that is older than the packet drops it.
A meter's drop is simulated too, because it may be only that of an ACL's log. OVN uses GRE for nothing but mirrors, so that copy is no outcome.

**Test.** `connectors/ovn-denial-without-drop-event`, `TestACLThatRejectsHasItsMatchAndAction`, and the logged denial of `TestOVN`, which used to require the gap.

**Cost.** Such a denial is recorded after 4 s. The module `openvswitch` cannot be unloaded while the tracepoints are attached.

**Wrong guesses.** That test's report also named a flood to a port that is down or has a small MTU. Both had their reasons, with and without connection tracking.
A first version missed the flood with connection tracking: it compared the packet's zone only with that of the simulation's last copy.

**Still open.** A mirror to a local interface that is not a listed port cannot be told from a delivery: `TestDropIsUnprovenIfACopyLeftByAnUnlistedInterface`.
