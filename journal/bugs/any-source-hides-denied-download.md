# A wildcard got `no_loss` while a stream with other addresses was denied

**Found by** an independent, model-run test of what a trace marks, and a review of [the earlier fix](wildcard-hides-denied-download.md).

**How it showed.** The stream had no marked request. It went to another client of `* -> SERVER`, came from another backend behind the same port, or entered at an agent that does not follow deliveries.

**Cause.** An agent counted unwatched replies only for the pairs of addresses of marked requests, and an agent that does not follow deliveries counted none.

**Fix.** `Selector.Translate` keeps the request's prefixes, and allows any backend. An agent that does not follow deliveries gets a [reply counter](replies-at-other-gateway-give-no-loss.md) with that selector.

**Test.** `marking/any-source-hides-denied-download`, `TestStreamOfABackendWithoutAMarkedRequestWithholdsNoLoss`, `TestTranslatedStreamAtAnAgentThatDoesNotFollowDeliveriesWithholdsNoLoss`.

**Cost.** Another flow's stream that the wider selector matches makes a healthy wildcard inconclusive.
