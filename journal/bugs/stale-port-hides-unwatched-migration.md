# A `no_loss` covered the unwatched seconds of a migration

**Found by** the author of the [fix for inbound traces](inbound-trace-ignores-migration.md), who ran its reproducer without the fault.

**How it showed.** The old host kept its port. The flow passed the new host for about 5 s before a sampler opened there, and `no_loss` included that time without a word of the migration.

**Cause.** The gap was measured from the end of the old sampler, and a sampler at a stale port stays open until its successor has matched.

**Fix.** If the old sampler's last mark may precede the opening of its successor, the sample begins again at that opening, or is `sample_incomplete`.

**Test.** `marking/stale-port-hides-unwatched-migration`.

**Cost.** The marks from before such a migration leave the sample.
