# A controller with a wrong clock listed no incidents

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With its clock two hours ahead, one controller answered with an empty list.

**Cause.** The period ended at the controller's own wall clock, while verdicts have the cluster's.

**Fix.** The period ends at the cluster's clock.

**Test.** `TestThePeriodOfIncidentsEndsAtTheClusterTime`, and `reproducers/history/incidents-follow-local-clock`.
