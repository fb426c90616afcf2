# A link that is dead for 6 s is often not named if the flow has 1,000 connections

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md): in 11 and 13 of 16 traces with `--wait-for-loss`, against none with 0.2.0.

**Cause** (read, not confirmed). Each connection has at most one mark, so no flow counter has anchors around the outage, and the requested counters cover a few idle tuples.

**Open.** Left to try: request one counter for the trace's whole selector where no translation precedes the link.

**Test.** The reproducer, expected to fail.
