# Wrong wall clocks on most controllers move deadlines

**Open.** **Found by** reading the code; it was a known issue.

**Cause.** A controller that starts takes each running trace's age from the median of the wall clocks. After an outage of all controllers, a step of those clocks
cannot be told from a longer outage, so no complete fix exists. [Takeover age](../takeover-age.md) has the monotonic designs that failed.

**Left to try.** While another controller has kept running, take the age from it.

**Test.** `TestAgeOfATraceIsTrueAlthoughMostWallClocksStep`, which is expected to fail.
