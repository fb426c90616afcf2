# Tests of the controller timed out with the race detector

**Found by** a run of `.ci/run` on a slow machine: eight tests of `internal/controller` got "the store is unavailable".

**Cause.** Three tests, with 50,000 NICs or 2.7 million messages, ran in parallel with all others. With the race detector they take more CPU time than the rest together, and each request has 5 s.
On 6 cores shared with other load, both of two runs failed: once at least three small tests, once the large ones. Without `fsync` the package was hardly faster.

**Fix.** The three run alone. No limit has changed.

**Test.** Two runs passed with all 6 cores stalled for 0.3 s every 5 s. On 6 idle cores the package passes with a `storeTimeout` of 1.5 s. So it did before, so that shows a margin and not the effect of the change.
