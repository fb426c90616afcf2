# A long trace blamed a switch's records for its first packet with the compact mark

**Found by** the lab's checker, in a full-size `zone-loss` on 29 machines: 10 wrong verdicts in 256,152 traces.

**How it showed.** `the reason records_incomplete at "router-2" is untrue`. Each of the 10 concerned one packet: the first that was sent over a link with the compact mark, and that never arrived.
A switch's budget had held the traces, and the receiver declared its claim incomplete 80 to 130 s after that packet. The outcomes and the proven sites were right.

**Cause.** A claim starts 20 ms before the earliest time at which its first packet can arrive. An epoch keeps three clock samples, so a late narrow one displaces the one under which the claim was made.
The bounds on the first packet then widen, by up to the width of the first samples (73 to 221 ms here) or the drift of 1 ms a second, and the collector lowers the claim's start.
The agent removes claimed visits after 10 s, and kept only the time of the last one. It could therefore not confirm the added period, although no packet had arrived in it.
The history does not have the claims' times, so the cause is inferred from the samples and reproduced in the simulation. The code of 0.4.0 has it too. Initial claims, keys and the circular buffers play no part in the reproduction.

**Fix.** At each replay the agent notes how far back the claim is complete: to the latest matching visit that it did not replay or no longer holds. That is what it would answer to a claim with that start.
The status still reports no time before the claim's start, so the protocol is unchanged. The checker is unchanged too.

**Rejected.** More clock samples would enlarge all evidence, and would not help a collector that has taken over. A larger margin would copy more visits of other traces, and any margin is exceeded by a longer trace.

**Limits.** The claim stays incomplete if another packet of the flow with the compact mark did arrive in the added period, and at an agent of 0.4.0. The full-size run was not repeated.

**Tests.** `TestLoweredClaimIsIncompleteOnlyForAVisitThatItLacks`, and the schedule `claim-lowered-after-clock-samples-change`.

**The omitted sites of that run.** 15 of the 17 listed misses that omit a site concern a link into the overloaded router-2 or router-3, and the history has one of them.
Its link lost 20 of 60 marks. The headline starts with 19 of those as `mark_unverified`, and the next step names the link. The history has 15 conclusive verdicts of traces that lost marks before one of these routers and prove no site there.
Each counts at least those packets as unproven. The three that lost over 5 name the router in the headline, and a smaller group can appear there only as a number. No verdict of such a trace is `no_loss`.
The advice to rerun with a larger cap does not mention that the router is overloaded.
