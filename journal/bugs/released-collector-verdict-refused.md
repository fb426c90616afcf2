# Upgraded controllers refused the verdicts of a 0.2.0 collector that had taken over

**Found by** an independent, model-run test of the upgrade.

**How it showed.** Traces of idle or slow flows got no verdict while a collector of 0.2.0 owned them after an upgraded one.

**Cause.** The upgraded collector had stored a predicted origin, which the old one copied into evidence of format 3. The controller left it out as unused, a rule of format 4, and so computed another verdict.

**Fix.** `isUnusedPrediction` applies only from format 4 on.

**Test.** The reproducer.
