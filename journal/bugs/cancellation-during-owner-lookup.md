# A cancelled trace blamed the inventory for a packet that had just been delivered

**Found by** a campaign of the simulation.

**How it showed.** A backend's packet arrived 3 s after the cancellation, and was `tracer_unavailable`: "could not read its inventory".

**Cause.** The verdict waits 1 s for the owner of a port, counted from its due time at the latest. The delivery also ended the wait for its link, which moved the due time into the past. The lookup got no time.

**Fix.** Only the deadline cuts the wait for a lookup short.

**Test.** `TestSavedSchedules/cancellation-during-owner-lookup`.
