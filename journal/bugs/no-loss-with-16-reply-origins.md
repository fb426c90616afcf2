# `no_loss` while 12% of a wildcard's replies were dropped behind a NAT

**Found by** an independent, model-run test of recorded histories.

**How it showed.** One of 8 routers dropped all its replies, and 7 of 37 traces said `no_loss`.

**Cause.** Each translated connection needed an origin, and the collector stopped at 16 without a record. The 130 marks were of 16 connections.

**Fix.** An agent that follows deliveries needs one origin for a port, and marks about one reply for each marked request. The evidence records omitted origins and the deliveries whose replies nobody watched, and both withhold `no_loss`.

**Test.** `TestWildcardOverRoutersNATAndBackendsGetsItsSite`, `TestFollowerSpreadsMarksOverTheConnectionsOfAWildcard`, `more-connections-than-reply-origins.txt`, and the reproducer.

**Cost.** With an agent that does not follow deliveries, a healthy wildcard of more than 16 translated connections is inconclusive.

**Failed attempts.** The first version gave `no_loss` for an untranslated wildcard whose replies came on a connection without requests, which the wide selector had covered. The agent now counts such replies without marking them, and they withhold it (`TestRepliesWithoutMarkedRequestsWithholdNoLoss`). Behind a translation they cannot be told from other flows.
