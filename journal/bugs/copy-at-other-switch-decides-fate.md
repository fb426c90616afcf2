# A copy at another switch was taken for the packet

**Found by** an independent, model-run test of the connectors.

**How it showed.** During a migration OVN sends each packet to both hosts. The running VM's queue dropped everything, and the verdict named the target, or was `no_loss` if the paused VM's port accepted the copies. A flood named a remote bystander's ACL.

**Cause.** The prover let any later sighting clear every earlier hop, and took a delivery by the port's name on any switch. The Linux agent recorded no drop inside Open vSwitch beside a copy that left, and no port for any such drop.

**Fix.** For a packet that a hop copied, the prover finds the end of each copy. The one at the destination's port or switch decides, once no other can have been delivered. If the ends contradict each other, the packet is `delivered_elsewhere`.
A link's counts are compared only with its own receiver. The Linux agent sees a flood or a migration in OVN's Geneve option, simulates the packet, and records each local port's rule.

**Test.** `TestCopyForTheDestinationDecides`, `TestCopyAtAnotherSwitchDoesNotClearTheLinkToTheDestination`, `TestEachFloodedCopyHasItsOwnRule`, `connectors/ovn-migration-target-blamed` and `connectors/ovn-flood-names-remote-bystanders-acl`.

**Cost.** A delivery at a migration's target beside a loss at its source is inconclusive, unless the VM has already replied from the target. So is a flood to a backend or a prefix if a bystander drops its copy without a port. Each kind of copied packet costs a simulation, and 50 ms before its watermark.

**Wrong guesses.** The first plan was to explain the kernel's drop event. With a stateless ACL there is none: the datapath's flow has only the output to the tunnel.
The first version still named the target in one run under load, probably because the source's drop was recorded after its leave. The leave now waits for the drops, and the prover for the watermark of the destination's switch (`TestVerdictWaitsForTheCopiesAtTheDestinationsSwitch`).

**Left open,** and [narrowed since](flood-to-one-switch-names-it.md). A flood for a missing port, or without OVN a flow of Open vSwitch that omits the local port, leaves no sign of a copy. If its only other copy is dropped without a port, that switch is named. Those records equal the ones of a router that drops a flow between two VMs of one host, so the prover cannot refuse them.
`TestUnrecordedCopyDoesNotBlameTheOtherSwitch` shows it.
