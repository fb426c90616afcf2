# A stripping link with jitter is named before a migration

**Found by** the simulation, in 1 of 750,000 traces.

**How it showed.** The last mark on the link was stripped, the receiver counted nothing afterwards, and the link was named for it.

**Cause.** Not established. The packet probably overtook an earlier mark, and none followed it.

**Fix.** None yet. `TestSavedSchedules/stripping-link-before-a-migration` is expected to fail.

**Failed attempt.** Allowing for the clocks' error in the test of whether a mark left while the last anchor was under way changed nothing.
