# A mark made a packet miss the flow cache of Open vSwitch

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** With `ovs-vswitchd` down, exactly the marked packets of a healthy flow were lost, and the receiver was named.

**Cause.** Datapath flows match the size of the Geneve options, so a marked packet needed an upcall.

**Fix.** A program at the ingress of the Geneve interface takes the option out of the tunnel metadata. It runs after receive offload, which the option still keeps from merging the packet. Only ports of Open vSwitch get it: the copy of the metadata has the transmit mode, for which routing rules ignore the tunnel ID. Removing the bytes at the underlay was rejected, because receive offload would then merge marked packets. A first version ended with the agent, so marks were still lost while both were down; a tc filter with that program now outlives it.

**Test.** The last step of `TestOVN`, and `reproducers/connectors/mark-misses-flow-cache`, also with `--without-agent`.

**Cost.** Two more tc programs for each tunnel packet.

**Reverted.** This fix caused [an outage](ovn-trace-drops-idle-flow.md).

## The second fix

The program that outlives the agent removes the option's 20 bytes at the underlay, and repairs the lengths and checksums. The tunnel's metadata is then that of an unmarked packet, and no program writes it.
Receive offload may now merge the segment, which the programs follow as they do for the compact mark.

It alters only a single, unfragmented packet with a valid mark and plain, linear headers, to an address of the host, on a listed interface. Preferring the compact mark on OVN was rejected:
fragments, equal packets and an underlay that resets the TTL need the option.

**Test.** `connectors/mark-misses-flow-cache` loses 0 of 242 packets, and 0 of 866 with `--without-agent`. `TestProbeFilterOfAnOmittedInterfaceHidesNoMark`.

**Cost.** A virtual NIC may pass on a packet whose outer UDP checksum is still to be computed, as veth does for a ping. No helper moves that position, so such a packet keeps its option.
