# A hung bucket raised no alert with five controllers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Nothing was archived for 7 minutes, but no `hoptrace_archive_failing` stayed 1 for more than 80 s.

**Cause.** The gauge followed the report of a failure, which ends after a minute so that the controller gets another turn.

**Fix.** The gauge also stays 1 until any controller has archived a segment.

**Test.** `TestFailingGaugeLastsWhileAnotherControllerHangs`, and the reproducer.

**Cost.** None.
