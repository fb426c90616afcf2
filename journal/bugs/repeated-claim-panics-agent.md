# A repeated claim with another peer crashed the agent

**Found by** a model-run review of 0.4.0.

**How it showed.** A second request with a claim's ID, an unknown peer and an earlier start dereferenced nil. A switch that embeds the agent stopped forwarding.

**Cause.** The replay took the peer from the new request.

**Fix.** A claim keeps its peer. A claim without a peer, which no collector sent, is now invalid.

**Test.** `TestRepeatedClaimKeepsItsPeer` and `FuzzSubscribe`.
