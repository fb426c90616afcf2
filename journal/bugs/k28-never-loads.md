# A controller never finished loading a nearly full store

**Found by** an independent, model-run test of durability.

**How it showed.** At 72% of the quota, a controller whose load took 30 s was not ready after 150 s, and logged nothing.

**Cause.** Above 65%, compactions ignored pinned revisions. At any size, nothing pinned the revision between the steps of a load, or while the watch caught up after it.

**Fix.** A report pins the revision up to which the controller has applied the log. Until it has caught up after a load, its pin holds up to the quota. A listing that a compaction ends is logged.

**Test.** `TestSlowControllerLoadsANearlyFullStore`, and the reproducer, where the controller is ready after 39 s.

**Cost.** While a controller loads, history accumulates, so a nearly full store refuses new traces sooner.

**Still open.** In one later run of the reproducer, the controller had 11% of its CPU time and was not ready after 150 s. Five repetitions did not show that; the four with logs had 14 to 15%.
None logged an interrupted load, but two failed `/readyz` again just after it had passed. The cause is unknown, so the reproducer is marked as failing by chance, with its limits unchanged.

**Attempt.** At 8% and 14% of the CPU time, instrumented runs loaded once, in 67 s and 36 s, and restarted no watch, so no compaction or stall timeout interrupted them. They were ready 16 s and 11 s later.
`/readyz` failed once more, at its timeout of 1 s, while etcd took over 1 s to apply an entry. After the load, 30% of the CPU time went to a scan of all traces four times a second, which only a nearly full store makes.
A counter has replaced it, and the next run was ready after 52 s at 14%. No run reached 150 s, so the scan is not shown to be the cause, and the bug stays open.

**A second cause.** At 4% of the CPU time the controller was not ready after 240 s, and logged two loads that a compaction had interrupted. Its probes took over 3 s at those moments, and a pin ended with the
liveness of its report, after 5 s. The pin of a controller that is loading now lasts for 30 s (`TestPinOfALoadingControllerOutlastsALateReport`). One that dies while it loads holds the history for that long.
The next run at 4% was ready after 172 s, and no load was interrupted. The run at 11% has no logs, so this is not shown to be its cause.
