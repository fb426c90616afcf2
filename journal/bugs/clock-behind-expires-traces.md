# Traces that were decided while the clocks were behind expired early

**Found by** an independent, model-run test of durability.

**How it showed.** With two of three clocks 2 hours behind and `--retention 1h`, traces expired within a minute.

**Cause.** A trace aged from its verdict's wall time.

**Fix.** A trace ages from the value that the retention clock had when the archiver first saw its verdict. A backup has each trace's age, and a restore continues from that. Segments of other archives age from the start of the current one.

**Test.** `TestAWrongClockNeitherExpiresNorKeepsTraces`, and the reproducer.

**Cost.** The time between a backup and its restore does not count. Traces from an earlier release's backup, and finished traces in a store of format 2, are kept for a whole retention from the restore or upgrade.

**Rejected.** Bounding the wall time by the stored clock: a new cluster takes that clock from a wall clock too.
