# One collector's partition made healthy switches count as down

**Found by** an independent, model-run check of recorded histories, with a proxy that also blocks handshakes.

**Cause.** Only the collector that failed kept dialling, so its failures were all that the controllers knew. A switch that is down gets no second driver.

**Fix.** Every collector probes each switch on the controllers' list of outages. A probe is the release of tag 0, which agents of every protocol answer. A handshake no longer counts as an answer.

**Cost.** Each collector dials a dead switch every 3 s, at most 256 of them a second.

**Tests.** The reproducer, and the schedule `only-the-third-collector-reaches-a-hop`, which needs those probes.
