# `no_loss` while every reply, entering at another gateway, was denied

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** Requests left at one gateway and replies entered at the other. The verdict said "no replies were seen".

**Cause.** Replies were watched only where requests were delivered, and silence there was taken for silence everywhere.

**Fix.** After a delivery at an external port, the other switches of that list in the inventory get a reply counter: a sampler without grants. If it matches the replies of one connection, they get an origin there and the rule is named.
Those of a wildcard withhold `no_loss`, as does a counter that was not open at a delivery and for 1 s. The evidence has only the share, because tenants may share a NAT's address.

**Test.** `marking/replies-at-other-gateway-give-no-loss`.

**Cost.** One more rule at each gateway for an outbound trace with replies. A wildcard, or a flow without replies, is inconclusive while another gateway is unreachable. So is a single query without a reply if other flows get replies from its server at another gateway. The first version had [six defects](reply-counters-void-healthy-traces.md).
