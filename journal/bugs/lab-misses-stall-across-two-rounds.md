# The lab called a true stall of a stand-in untrue

**Found by** the lab's checker, in a full-size `zone-loss` on 29 machines.

**How it showed.** `the interruption hop_stalled at "host-8617" is untrue`, for a stall of 1.07 s from 116.92 s on.

**Cause.** The stall was true. The ledger's own counts show that none of the flow's 30 packets a second entered the switch from 117.0 to 118.0 s, and that the backlog followed.
The ledger recorded a stall only if one round of the switch's worker took 750 ms. A drain waits for the rest of one round and for most of the next, so two shorter rounds can delay it for the second after which the agent reports a stall.
The flow of another host stopped at the same time, apart from one burst at 117.5 s, which fits two rounds of about 0.55 s. The history has no drain times, so a late timer of the agent is not excluded.

**Fix.** The stand-in's receive queue measures how long a drain waits, and records 750 ms or more as a stall of that switch alone. It takes nothing from the agent's report. The checker's rule is unchanged.
The full-size run was not repeated, so the known issue about lagging stand-ins stays.

**Tests.** `TestDrainAcrossTwoSlowRoundsIsRecordedAsAStall`, in which a wait of 700 ms is no stall. The checker still rejects "interruption of a switch beside one whose drain was late".
