# A link that fails for good under a flow of 1,000 connections was not named

**Found by** an independent, model-run check of clients' histories.

**Symptom.** `mark_unverified` for up to 297 marks, in 22 of 24 traces with `--wait-for-loss`.

**Cause.** Each connection has at most one mark, so only the requested counter covers those that vanish. It showed silence only with the value 0, and it had counted packets before the failure.

**Fix.** Two equal readings around the transit of a mark show silence too.

**Tests.** `TestFailedLinkOfManyConnectionsIsNamed`, and the reproducer `history/failed-link-of-many-connections-not-named`.

**Wrong guess.** That the limit of 32 counters was used up by other connections. One counter covers all ports of a wildcard.
