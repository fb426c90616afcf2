# The readings of lossy links overloaded the collectors in an incident

**Found by** a run of `incident` against 0.2.0.

**Symptom.** With arrivals shortened to 45 s, on 32 cores, 6b02e00 had 71.7 to 73.7% conclusive verdicts, a median wait of 44 to 73 s and 68 to 83 ms of CPU time a trace, in three runs that alternated with 0.2.0. That had 99.98 to 99.99%, 13 s and 17 ms. No verdict was wrong.

**Cause.** Both ends of a lossy link are read several times a second, and each reading caused an analysis of all evidence: 12.5 for an average trace. Late early ends then left more traces running. Part of the misses has [another cause](dead-router-voids-lossy-links.md).

**Fix.** Partial. Readings without new records are analyzed together, every 1.5 s or when a premise is due. At a scale of 0.12 on a busy machine, one run each, this and the first, wider fix of that cause raised the conclusive share from 83.7 to 98.1%, and lowered the collectors' load from 2.7 to 1.5 cores.

Profiles then showed three more causes:

- Each failed dial of a dead switch woke every trace that had it as a hint, and each of those dials at its own times. Now only the traces with a request since the last failure are told.
- After marking, each report of each hint caused an analysis. Now the analysis waits until the premises that are due have answers, or for 1.5 s. That leaves 26,000 of 39,000.
- One analysis derived a mark's counter, a link's leave times and the order of its counts many times. It now does so once, with the same verdicts in 20,800 simulated traces.

At a scale of 0.12, two collectors' profiles of 70 s fell from 59 s of CPU time to 43 s, in one run each. 0.2.0 takes 26 s. The batching changes when requests are sent: of 52,273 simulated traces, 19,294 were inconclusive before and 19,286 after.

**Still open.** No function stands out in the rest. A trace still has about 11 analyses, each of all its records.

**Tests.** `TestReportsOfALossyLinkAreAnalyzedTogether` counts the analyses, and `TestFailedDialWakesOnlyTheTracesThatMadeARequest` the failures that a trace is told of. `hoptrace-lab run incident` is outside CI.
