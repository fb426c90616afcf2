# A segment that was copied back stayed lost

**Found by** an independent, model-run test of the archive.

**How it showed.** Two minutes after the object had returned, the alert still fired, and its evidence never expired.

**Cause.** Only the index and the uploader took a name out of the set of lost segments.

**Fix.** Each controller repeats the read that failed every 10 s.

**Test.** `TestASegmentThatIsCopiedBackIsNoLongerLost`, and `reproducers/storage/bucket-segment-stays-lost`.

**Rejected.** Reading the whole segment again, which has up to 192 MiB.
