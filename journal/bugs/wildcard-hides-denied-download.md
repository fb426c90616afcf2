# A wildcard got `no_loss` while a stream, half of the server's packets, was denied

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** The client had 1,024 short connections, and received a stream on a connection with no marked request.

**Cause.** The agent counted the stream as `unattributed_count`, but the proof took that count for zero unless the marked connections had 90% of the requests.

**Fix.** The agent also counts the requests of the watched and the unwatched connections, at the same port and in the same period. Replies beyond what the unwatched requests explain, at the watched connections' ratio, are uncovered and withhold `no_loss`.

**Test.** `TestStreamAmongManyConnectionsWithholdsNoLoss`, and the reproducer.

**Cost.** Each packet to a port takes one more table lookup while the switch samples a wildcard's replies. A healthy wildcard is inconclusive if its unmarked connections have more replies for each request than the marked ones.

**Behind a NAT or a load balancer** the stream did not match the flow's selector, so it was not counted. The agent counts replies and requests for each pair of addresses with which a marked request was delivered, and reports the replies in excess as `excess_reply_count`. The totals stay in the switch, because other tenants may share the address. `TestTranslatedStreamAmongManyConnectionsWithholdsNoLoss` and `TestFollowerCountsATranslatedStreamWithoutAMarkedRequest` show it. The cost: another client's stream from the same server to the same NAT address makes a healthy wildcard inconclusive.

**Still open.** The rule is not named, as 0.2.0 did: a reply without a marked request may be that of another flow, and marking it brings back [backend-replies-of-other-flow-marked](backend-replies-of-other-flow-marked.md). See also [a backend without a marked request](stream-of-unknown-backend.md).
