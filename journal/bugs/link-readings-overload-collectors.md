# The readings of lossy links overloaded the collectors in an incident

**Found by** a run of `incident` against 0.2.0.

**Symptom.** With arrivals shortened to 45 s, on 32 cores, 6b02e00 had 71.7 to 73.7% conclusive verdicts, a median wait of 44 to 73 s and 68 to 83 ms of CPU time a trace, in three runs that alternated with 0.2.0. That had 99.98 to 99.99%, 13 s and 17 ms. No verdict was wrong.

**Cause.** Both ends of a lossy link are read several times a second, and each reading caused an analysis of all evidence: 12.5 for an average trace. Late early ends then left more traces running. Part of the misses has [another cause](dead-router-voids-lossy-links.md).

**Fix.** Partial. Readings without new records are analyzed together, every 1.5 s or when a premise is due. At a scale of 0.12 on a busy machine, one run each, this and the first, wider fix of that cause raised the conclusive share from 83.7 to 98.1%, and lowered the collectors' load from 2.7 to 1.5 cores.

**Tests.** `hoptrace-lab run incident`. No test in CI counts the analyses.
