# `no_loss` for a connection that had moved to an unwatched first hop

**Found by** a model-run reading of the premises.

**How it showed.** In constructed evidence, a connection's packets stopped at its first hop after a fifth of the window. Its other possible first hop never answered. The verdict was `no_loss` for the whole window.

**Cause.** `SamplingComplete` excused every origin without a match if another had marks, because one connection enters at one place. A migration or a failover changes that place.

**Fix.** The excuse holds only if the marks go on until the period ends.

**Test.** `TestUnwatchedOriginWithholdsNoLossIfTheConnectionMayHaveMovedThere`.

**Cost.** A connection that ends early in the window is inconclusive while one of its gateways is unreachable.
