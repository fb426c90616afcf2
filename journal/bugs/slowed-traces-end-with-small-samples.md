# Slowed traces ended with small samples

**Found by** the developers' full-size runs of `hot-gateway-vxlan` and `zone-loss`.

**How it showed.** 40% of the traces through one gateway, and 1% of those of a flood, said `no_loss` on far fewer packets than their caps, after their whole window.

**Cause.** A compact visit cost the agent three times as much as another, so the gateway slowed the marks. The divisor then rose further and lasted longer than the backlog needed, and the window ran on.

**Fix.** [Cheaper visits](../compact-visit-cost.md), and a [proportional divisor](../overloaded-switches.md#second-design) whose lost time lengthens the window.

**Test.** `TestWindowGrowsByTheTimeThatAnOverloadedSwitchCosts`, `TestSwitchThatFallsBehindSlowsTheMarking` and `TestStallsThatDrainAtOnceSlowNothing`. `hot-gateway-vxlan` is 100% conclusive for three seeds.

**Cost.** A slowed trace can mark for longer than the window that was asked for, until shortly before its deadline.
