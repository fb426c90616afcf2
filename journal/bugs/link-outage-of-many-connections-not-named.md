# A link that is dead for 6 s is often not named if the flow has 1,000 connections

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md): in 11 and 13 of 16 traces with `--wait-for-loss`, against none with 0.2.0.

**Cause.** Each connection has at most one mark, so no flow counter has anchors around the outage. The requested counters cover all ports, but started at the first sign of loss, which an outage gives when it is over.

**Fix.** A wildcard that waits for loss, or whose sample takes 20 s and half of its window or more, gets them from the start. Both ends are read every 5 s.

**Test.** `TestOutageOfManyConnectionsIsNamed`, and the reproducer.

**Cost.** Such a trace has up to 16 requested counters at each hop although its flow is healthy, and two watermarks in 5 s.

**Still open.** A shorter sample still starts them at the first sign.
