# One damaged log entry stopped the whole cluster's archive

**Found by** an independent, model-run test of the store.

**How it showed.** The first controller could not load its log, and no trace was archived for 120 s. `status` showed no error.

**Cause.** A controller without a view still wrote reports without an error, so the others elected it.

**Fix.** A report says whether the controller is loading. Such a controller is not elected, and `status` shows it. The damage itself is repaired at the start.

**Test.** `TestAnotherControllerArchivesWhileTheFirstCannotLoad`, and the reproducer.

**Cost.** None.

**Rejected.** At first the end of a load waited for the next report, so that all controllers of a new cluster archived at once for 2 s. It is reported immediately.
