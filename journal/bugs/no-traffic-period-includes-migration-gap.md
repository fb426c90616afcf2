# `no_traffic` for a period in which nothing watched a migrated NIC

**Found by** an independent, model-run test of the verdicts.

**How it showed.** 150 packets were denied in the 6 s before the inventory named the new switch.

**Cause.** The windows of the NIC's switches were summed, and their union was stated as the period.

**Fix.** A gap of over 2 s withholds `no_traffic`, and the verdict gives its length. With a shorter one the period is that of the longest origin.

**Test.** `TestNoTrafficCoversOnlyATimeInWhichEveryEntryWasWatched`, and the reproducer.

**Cost.** None measured.
