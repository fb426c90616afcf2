# Two rare schedules have an untrue reason and a count that is one too high

**Found by** simulations that compared builds.

**How it showed.** Probes at two gateways that both restart get `sample_incomplete` at the one that lost nothing. After a reroute and a restart of every agent, a link with stragglers has a `missing_count` that is one too high. Neither names a wrong site.

**Cause.** Not examined.

**Fix.** None tried.

**Test.** `TestSavedSchedules/probes-at-two-restarted-gateways` and `late-packet-counted-after-a-reroute`, expected to fail.
