# A backup omitted unexpired traces of a segment that was split

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** A shortened retention split a merged segment during a backup. If the first part then expired, the backup succeeded without the traces of the second. If only its evidence expired, the backup failed with "lacks positions". Both were shown with archives in one process, not with separate programs.

**Cause.** `scanPositions` took the end of a part from its own view, while `useSegment` moved to a later one. It applied an expiry, a loss or a reader of the first part to the whole old segment. The indexer, the archiver and the sweeper use the same function.

**Fix.** A part ends where the segment that was read ends, or the expired positions or the gap of the view that gave the error.

**Tests.** `TestBackupHasTheUnexpiredTracesOfASegmentThatIsSplitMeanwhile`.
