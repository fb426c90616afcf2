# Probes of a wildcard named a gateway that the flow does not use

**Found by** the author of the [fix for one connection](inbound-probe-blames-standby-gateway.md), as its remainder.

**How it showed.** `--probe` of a healthy inbound flow with `*` as its source port gave `dropped`, `no_route`, at the standby gateway.

**Cause.** The flow counter in a probe's record counts only that probe's tuple. A wildcard's probes have random ports, so nothing showed where the tenant's packets enter.

**Fix.** Each origin of probes has a second sampler that only counts the flow's own packets, also with an agent of 0.2.0. If one has counted any, the lost probes of an origin that has counted none name no site. It replaces the comparison of flow counters.

**A wrong first attempt** removed that sampler's status from the evidence, as for reply counters. Its stalls went too, and `stall-of-gateway-after-its-sampler` failed.

**Cost.** One more rule at each first hop of probes. A broken gateway of an active pair is not named if it gets none of the flow's packets during the trace while the other does.

**Tests.** `TestProbesNameNoGatewayThatTheConnectionBypasses`, `TestProbesNameEachGatewayThatAWildcardUses`, and the reproducer `verdicts/inbound-probe-blames-standby-gateway`.
