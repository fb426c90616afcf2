# A pause of discovery counted as a pause of the sample

**Found by** an independent, model-run check of clients' histories.

**Symptom.** With per-trace arming, a healthy wildcard that ended 8 s into its window gave "no packet could be marked for 45% of its period". Only discovery had paused, before the period.

**Cause.** The agent reported only the window that it had used in all, so every pause had to be taken for one inside the period.

**Fix.** It reports `sample_pause_duration`, the time in which the window did not run since the sample's first mark.

**Tests.** `TestPauseOfDiscoveryIsNoPauseOfTheSample`, and the reproducer.
