# After the retention was shortened, old traces outlived it

**Found by** an independent, model-run test of the store.

**How it showed.** After a restart with `--retention 60s`, a trace was served until it was 197 s old.

**Cause.** A segment expires by its newest trace, and may span a sixteenth of the retention under which it was merged.

**Fix.** Each record has the value from which it ages. A segment that spans too much for `--retention` or `--evidence-retention` is split at the cutoff.

**Test.** `TestShortenedRetentionSplitsAMergedSegment`, and the reproducer.

**Cost.** The remainder of such a segment is rewritten until its span fits.
