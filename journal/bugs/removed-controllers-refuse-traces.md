# Reports of removed controllers counted as live after a restart

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** For 5 s after a start, a controller refused traces because the disks of three removed controllers were low.

**Cause.** A load took every stored report as just received.

**Fix.** A report has the retention clock's value. After a load, one that is 5 s older than the newest is not live.

**Test.** `TestReportsOfStoppedControllersAreNotLiveAfterARestart`, and the reproducer.

**Cost.** None.
