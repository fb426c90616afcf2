# A stalled port was not detected while another traced flow had packets

**Found by** a review of the agent's limits.

**How it showed.** A flow whose packets waited in a queue for 20 s had no stall in its status, so it could get `no_traffic` or `no_loss`.

**Cause.** The agent kept one time of the latest packet for all samplers. Any traced packet suppressed the drain that detects a stall, and ended a stall.

**Fix.** The agent drains the datapath whenever one open sampler has matched nothing since the last check. An overdue drain is a stall for each sampler that matched nothing meanwhile.

**Test.** `TestStalledPortIsReportedBesideABusyOne`.

**Cost.** Twice a second the agent reads the matched count of each open sampler.
