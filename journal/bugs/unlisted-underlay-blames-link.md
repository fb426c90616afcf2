# An omitted underlay interface made a healthy link lose packets

**Found by** a reading of the manual, which warned of it.

**How it showed.** The receiver logged no arrival, so the link to it was named for packets that the receiver dropped.

**Cause.** Only the listed interfaces had a program.

**Fix.** The ingress program of the Geneve interface reports a marked packet without a slot, and the agent declares a gap.

**Test.** `reproducers/connectors/unlisted-underlay-blames-link`, which needs a Geneve driver.

**Cost.** One more tc program for each tunnel packet.
