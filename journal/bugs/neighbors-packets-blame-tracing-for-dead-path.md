# A neighbor's packets made a dead path look like harm by tracing

**Found by** an independent, model-run test of verdicts.

**How it showed.** Behind a source NAT, a link lost every packet of one VM. The verdict said that only the marked ones were lost.

**Cause.** The counter for `NAT:* -> server` included another VM's packets, which arrived.

**Fix.** Where other flows can match a counter, its arrivals must exceed all that the other flows may have sent, by half of the flow's own unmarked packets. Other traces' marks no longer count as missing there.

**Test.** `verdicts/neighbors-packets-blame-tracing-for-dead-path`, which now names the link.

**Cost.** Beside a much busier neighbor, a loss of only marked packets takes longer to show, or is `mark_unverified`.
