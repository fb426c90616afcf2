# A link that loses 2% of a flow with 50 connections is often not named

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md): in 14 and 26 of 40 traces, against 3 with 0.2.0.

**Cause.** Each connection had about 3 anchors, and its counts were compared only at those. Both ends were read at the same instant, so no reading of the receiver provably followed one of the sender.

**Fix.** The delay test also takes the sender's readings, and requested counters, which cover all connections. The receiver is read just before and just after the sender in turn.

**Test.** `TestLossyLinkIsNamedByFewMarks`, and the reproducer, which now leaves 3 of 40 unnamed.

**Cost.** The two ends of a link with unverified marks are read 2.6 times a second until marking ends. A counter keeps 96 readings, in place of 48.

**Wrong guess.** Summing the counters does not help the deficit test: the packets under way add up as the lost ones do.
