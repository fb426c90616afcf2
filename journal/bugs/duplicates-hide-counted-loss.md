# `no_loss` although a hop's counter showed loss before a hop that duplicates

**Found by** an independent, model-run test of the reports.

**How it showed.** A router's complete counts missed 10 of 6,972 packets, and the next step pointed to the guests.

**Cause.** Duplicates leave no balance for the path, and the located loss was capped at the path's, which was taken as 0.

**Fix.** A deficit of 3 packets at any hop or link withholds `no_loss`. On a link it is `unsampled_loss`. At a hop it is `sample_incomplete` unless the path confirms it, because a detour looks the same.

**Test.** `TestNoLossNeedsCoverage`, and the reproducer.

**Cost.** None measured.
