# A lossless link is named if it is very slow, or if an unknown standby has its packets

**Found by** the project's simulation.

**Open.** Until the verdict, a link that delivers after it gives the same records as a dead one, for any finite wait. So does a takeover if neither the standby nor any later hop is
in the trace's plan: only those have a record that differs, and the collector cannot know whom to ask, short of every switch of the fleet. A standby at the end of the path that gets only stripped marks
has no record either; requested counters at each switch of the failover group are left to try.

**Test.** `TestLosslessLinkIsNeverNamed`, expected to fail.
