# `delivered_elsewhere` if a stand-in last hop duplicated a packet and dropped one copy

**Found by** the project's simulation, in which it was the most frequent failure.

**Cause.** The stand-in switch did not name the port whose queue dropped the copy, as the agent's contract asks. The records then equal those of a mirrored packet that was dropped.

**Fix.** It calls `DiscardAtPort`.

**Test.** `TestSavedSchedules/delivered-elsewhere-for-a-duplicate`.
