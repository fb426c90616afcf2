# After the underlay's MTU falls, marks drop a slow flow's full-size packets

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** 108 packets of a healthy flow were lost, and the link was named.

**Cause.** A measurement is trusted for 30 s. Every packet is marked, so the counts equal those of a dead link.

**Fix.** None. Left to try: measure again before a trace's first large mark, and let a leave record say that its size is unverified, so that its loss names no link.

**Test.** `reproducers/connectors/mark-drops-slow-flow-after-mtu-falls`, which is expected to fail.

**Cost.** None.
