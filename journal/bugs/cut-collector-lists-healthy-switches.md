# Healthy switches were listed as unreachable for 2 s

**Found by** an independent, model-run test of partitions.

**How it showed.** One of two collectors was cut off from the switches, and `status` briefly listed them although the other was connected.

**Cause.** A timeout is 5 s old when it is first reported, which passed the 3 s that give other collectors time to object.

**Fix.** With several collectors, those 3 s also count from the first report.

**Test.** `TestOldFailureIsListedOnlyAfterOtherCollectorsCouldReport`, and the tester's script.

**Cost.** A dead switch is listed up to 3 s later.
