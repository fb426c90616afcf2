# A link that loses 2% of a flow with 50 connections is often not named

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md): in 14 and 26 of 40 traces, against 3 with 0.2.0.

**Cause** (read, not confirmed). The deficit test takes each connection's counters alone, and each has about 3 anchors. The order test fails once any mark takes over 100 ms.

**Open.** Left to try: apply the deficit test to the sum of the link's counters.

**Test.** The reproducer, expected to fail.
