# Lists were out of order by more than a second

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With 400 ms for each `fsync`, a trace was listed below one that was 1.7 s older.

**Cause.** Lists are ordered by tag. A block of tags lived for a second from when its write returned, and the submission time was taken before the wait for a block, so the write's latency was added to the bound.

**Fix.** A block serves the calls that began before its write returned, or within a second of its being sent. The submission time is not before that return. The order is then off by at most a second, or by the time for which a controller's member of the store lags, if that is more.

**Test.** `TestTheTimeOfAWriteDoesNotExtendABlockOfTags`, and `reproducers/history/list-order-with-slow-disk`.

**Rejected.** Expiring a block by the time at which a call is served: with writes of over a second, each block would serve one call. Dating a submission from when the reservation was sent: reservations overtake each other on their way to the leader, and one run in two still showed 1.3 s.

## A member that lags by over a second

**How it showed.** Since a leader with a slow disk hands over, its member is a follower that lags, and the reproducer failed in 2 of 4 whole runs of CI (1.9 and 2.1 s), and in 1 of 6 runs by itself (1.4 s).

**Cause.** A controller knows only that its reservation was committed between the request and the reply, and dating by either end had failed.

**Fix.** The store supplies the missing observation. Each reservation leaves the later of its send time and the stored one in `hoptrace/tag-time`, in the same transaction and by the cluster's clock. That running maximum lies between
the request and the reply, and never falls as tags rise. A block dates its tags by it, and serves the calls that began until then, or within a second of its request. The order is off by at most a second, whatever lags.

**Cost.** A call that begins over a second into a reservation waits for the next one. In the reproducer, whose six clients wait for each reply, 361 to 417 traces were accepted (ten runs at once on three cores), against 404 to 499 (six at once).
The largest inversion of those ten was 1.0 s.

**Test.** `TestTagsAreInOrderAlthoughAMemberLags`, for a late request and a late reply.

**Rejected.** The time as the counter's own value: etcd's put that keeps a value cannot carry the store's checksum, and would keep a damaged value for good. Ordering lists by submission time, which changes the archive's indexes.
