# The documented cleanup after a restore deleted the live archive

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** with `--evidence-retention`: all 8 traces were `data_loss`.
- **Cause.** The manual said to keep only the segments that are named like the newest files. The leftovers are rewritten when their evidence expires, and are then the newest.
- **Fix.** The procedure is withdrawn. The leftovers expire by themselves.
- **Test.** `operator/leftover-cleanup-deletes-live-segments`.
- **Cost.** Their space is not free before the retention has passed.
