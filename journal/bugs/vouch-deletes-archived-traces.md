# Recovery from an old disk lost archived traces, and deleted their last copy

**Found by** an independent, model-run test of the archive.

**How it showed.** After `vouch`, the survivor's manifest listed segments that had been merged and deleted. Their traces gave `data_loss`, and the merged file was then swept.

**Cause.** A file counted as garbage by its name alone, and only the listed name was read.

**Fix.** A controller deletes a file only if it has seen it leave the manifest, or has found each of its traces in the archive or expired. A missing segment is `unavailable` while another file has its positions, and is rebuilt from that one if the chain of tags and the times match. A restore takes the traces of the kept files.

**Test.** `TestARollbackOfTheStoreDeletesNoTrace`, and `reproducers/storage/vouch-deletes-archived-traces`.

**Cost.** After a restart, a controller reads the traces of each obsolete file once before it deletes it.

**Rejected.** Adding the unknown traces to the running cluster: the tag counter is rolled back too, so new traces can have their IDs.
