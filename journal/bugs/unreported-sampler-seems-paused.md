# A first hop that had not reported was said to have paused

**Found by** the simulation.

**Symptom.** A flow below the rate limit gave "no packet could be marked for 44% of its period". Marking never paused, but the first hop's records were lost and the collector was down.

**Cause.** Without the sampler's report, each mark stands for one interval of the rate limit, and the rest of the period for a pause.

**Fix.** The reason is then why that report is missing.

**Test.** `TestSavedSchedules/untrue-sample-incomplete`.

**Wrong guess.** Three other schedules with that finding had a true reason: a restart or a takeover lowered the mark limit between two marks, and the checker read the limit only at the first. They are `testdata/short-pause-*.txt`.
