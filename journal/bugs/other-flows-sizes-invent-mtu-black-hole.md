# Packets of another path invented an MTU black hole

**Found by** an independent, model-run test of verdicts.

**How it showed.** A router that dropped everything was called an MTU black hole, because small queries passed another router.

**Cause.** The lost sizes were compared with all delivered packets.

**Fix.** Each site has `passed_sizes`, of the packets that passed it.

**Test.** `TestLossFollowsSizeOnlyIfSmallerPacketsPassedTheSiteMeanwhile` and `verdicts/other-flows-sizes-invent-mtu-black-hole`.

**Cost.** None.
