# An update after a restore erased switches

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** without a fault: ten updates of one switch each removed 918 restored ones from the store.
- **Cause.** An update rewrote a bucket that was [cached as empty](restore-loses-switches-in-memory.md).
- **Fix.** The same.
- **Test.** `operator/restore-then-update-erases-switches`.
