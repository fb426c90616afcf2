# Lists were out of order by more than a second

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With 400 ms for each `fsync`, a trace was listed below one that was 1.7 s older.

**Cause.** Lists are ordered by tag. A block of tags lived for a second from when its write returned, and the submission time was taken before the wait for a block, so the write's latency was added to the bound.

**Fix.** A block serves the calls that began before its write returned, or within a second of its being sent. The submission time is not before that return. The order is then off by at most a second, or by the time for which a controller's member of the store lags, if that is more.

**Test.** `TestTheTimeOfAWriteDoesNotExtendABlockOfTags`, and `reproducers/history/list-order-with-slow-disk`.

**Rejected.** Expiring a block by the time at which a call is served: with writes of over a second, each block would serve one call. Dating a submission from when the reservation was sent: reservations overtake each other on their way to the leader, and one run in two still showed 1.3 s.

**Open.** A member that lags by over a second: `TestTagsAreInOrderAlthoughAMemberLags`. A controller knows only that its reservation was committed between the request and the reply, and dating by either end has failed.
Left to try: order lists by submission time, which changes the archive's indexes.
