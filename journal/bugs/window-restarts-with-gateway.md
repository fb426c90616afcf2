# With two gateways, each restart of an agent started an idle trace's window again

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A window of 10 s gave its verdict after 34 s.

**Cause.** The start of the window was stored with the first grant, and an idle gateway had none.

**Fix.** The ID that each gateway holds in advance starts the window. Without one, the collector counts from when it first saw the sampler open.

**Test.** `TestRestartsOfAnIdleGatewayDoNotRenewTheWindow`, and the reproducer.
