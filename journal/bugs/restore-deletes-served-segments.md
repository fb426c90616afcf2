# A restore deleted the segments of one that had finished

- **Found by** an independent, model-run test of the fix of [failed-restore-fills-disk](failed-restore-fills-disk.md), which caused it.
- **Showed** after a vouch for a disk that had stopped during a restore. The next restore deleted the traces that had been archived since.
- **Cause.** The store alone decided that a restore had failed, although it can be rolled back.
- **Fix.** The files must agree: all of that archive are intact and unverified. A finished restore has a verified one.
- **Test.** `operator/restore-deletes-served-segments`.
- **Cost.** A restore that fails after it has written a verified segment leaves its files. They count as survivors until they expire.
