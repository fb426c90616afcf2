# The records of a reachable router were never stored

**Found by** the simulation (`attachment-1`), and on real processes by an independent, model-run check of recorded histories.

**Cause.** Only the two collectors that rank first could drive a trace.

**Fix.** Every collector probes a switch that one cannot reach, and the controllers list those that it answers. A driver that has waited 6 s for a needed switch writes one of them into
`added_driver_names`, before or after the verdict.

**Rejected.** Adding collectors by rank until one succeeds would make all of them drive every trace through a dead router. Rotating the second driver would discard the records that it holds.

**Cost.** During a partition a trace can have three drivers where two would do.

**Tests.** The schedule `only-the-third-collector-reaches-a-hop`, and the reproducer.
