# A stripping link with jitter was named before a migration

**Found by** the simulation, in 1 of 750,000 traces.

**How it showed.** The last mark on the link was stripped, the flow then moved away, and the link was named for that mark.

**Cause.** The receiver had counted fewer packets since the last anchor than the sender up to the mark, which was taken to show that the mark never arrived.
But the anchor had taken 81 ms, and an unmarked packet had overtaken it. Any anchor under 100 ms counted as too prompt for that.

**Fix.** After an anchor that took over 2 ms, the receiver must also have counted fewer packets than were sent from the vanished mark on. Overtaking cannot give that.

**Test.** `TestSavedSchedules/stripping-link-before-a-migration`. With a jitter of 90 ms and 30% stripping, 2 of 1,501 seeds failed before, and none after.

**Wrong guess.** That the mark itself had overtaken the anchor. Allowing for the clocks' error in that test changed nothing.
