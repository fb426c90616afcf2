# The replies of a destination that migrated back were not watched

**Found by** a review of how traces follow migrations.

**How it showed.** A rule denied the replies after the return, and the verdict was `sample_incomplete`.

**Cause.** The closed origin of the first stay passed for the origin of that port, and the agent listed no new delivery for a known tuple.

**Fix.** An agent forgets the deliveries of a sampler's port when it is removed. A delivery that it lists afterwards gets a new origin.

**Test.** The reproducer, and for an agent that does not follow deliveries `TestRepliesAreWatchedAgainAfterTheirPortReturns`. An agent of 0.2.0 needs an upgrade.
