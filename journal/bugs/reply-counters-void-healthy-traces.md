# Six defects of the reply counters

**Found by** an independent, model-run test of [that fix](replies-at-other-gateway-give-no-loss.md). Only the last three are in a release.

| reproducer in `marking/` | how it showed | cause | fix |
|---|---|---|---|
| `reply-counter-disables-follower` | A wildcard over two gateways marked 2 replies, and reported a competing trace. | The agent took the counter for a forward sampler. | `Sampler.counts_only` |
| `single-query-with-second-gateway-inconclusive` | A healthy query was inconclusive. | The counter opened after the only request. | None is needed if every marked connection has a marked reply. An idle flow gets one in advance, for any client address. |
| `shared-nat-voids-prefix-trace` | Another tenant's download made `VM -> *` inconclusive. | The follower counted every server of the prefix at the shared address. | It counts the servers of marked requests, and [the first hop](stream-of-unknown-backend.md) the others. |
| `second-nat-address-hides-dropped-replies` | `no_loss` while half of the replies were dropped. | Any follower at the port was taken to cover the counter. | It does only for the addresses of its own deliveries. |
| `second-server-hides-dropped-replies` | The same, for `VM -> *` with one NAT address at two gateways. | The two fixes above disagreed on what a follower counts. | Only its matched replies are subtracted from a counter of a prefix. Such a flow is inconclusive if many of its connections are unmarked. |
| `replies-at-two-gateways-give-no-loss` | The same, for one connection whose replies enter at two gateways. | An origin without any mark was taken to cover the counter. | It needs a third of its proportional marks. |
