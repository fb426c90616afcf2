# The ID of another flow's reply was granted again, and the cap was exceeded

**Found by** a campaign of simulated fault schedules.

**Symptom.** A trace with a cap of 12 marked 13 packets, after an agent restarted with its records.

**Cause.** A marked reply that proves to be another flow's has no trail in the evidence. In an ended epoch with complete records, an ID without a trail counted as unused.

**Fix.** The IDs that the evidence lists as foreign count as used.

**Tests.** `TestSavedSchedules/foreign-reply-id-granted-again`.
