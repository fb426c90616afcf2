# After a reboot, an earlier trace's late marks passed for lost ones

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A link delayed equal datagrams by 4.6 s and then died, and the sender's agent restarted without its record file. A second trace lost every mark, and was `no_loss`.

**Cause.** An agent without a used record file reported that it had no predecessor.

**Fix.** An agent reports a possible predecessor unless `Config.HasPermanentMemory` states that its record memory would show one. That of an agent of 0.4.0 is unknown, so the collector assumes one.

**Test.** `leads/k18-reboot-takes-earlier-marks-for-own`.

**Cost.** For 5 s a link after each start of a Linux agent, a compact packet that is measurably late is unproven, as it already was after a restart with the record file.
