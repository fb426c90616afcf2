# After the underlay's MTU fell, marks dropped a slow flow's full-size packets

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** 108 packets of a healthy flow were lost, and the link was named.

**Cause.** A measurement was trusted for 30 s. Every packet was marked, so the counts equalled those of a dead link.

**Fix.** One echo request checks each path that has large packets: before a sampler opens, and once a second while the path has marks. If it no longer fits, large packets leave unmarked until a new measurement. Open: about a second of marks is lost if the MTU falls during a trace, or fell behind a later hop, which learns of a trace from its first mark.

**Test.** `TestMarkDropsNoPacketIfTheMTUFellBeforeTheTrace`, and `reproducers/connectors/mark-drops-slow-flow-after-mtu-falls`. `TestMarkDropsNoPacketIfTheMTUFallsDuringTheTrace` is expected to fail.

**Cost.** A sampler opens one round trip later, and up to 4 s later if a peer with large packets has just stopped answering.
