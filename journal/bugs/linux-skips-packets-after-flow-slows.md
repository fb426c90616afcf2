# A Linux first hop marked nothing after a flow slowed down

**Found by** an independent, model-run test of marking.

**How it showed.** None of 50 denied packets was marked, and the verdict was `no_loss`.

**Cause.** The outstanding offer skipped a number of packets that was drawn from the earlier rate.

**Fix.** The offer is drawn again once two intervals show a much lower rate.

**Test.** `TestOfferIsDrawnAgainWhenTheFlowSlowsDown`, and `reproducers/marking/linux-skips-packets-after-flow-slows`.

**Cost.** The first two slow packets are still passed over, as they must be between two bursts.
