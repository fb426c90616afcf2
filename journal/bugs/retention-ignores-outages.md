# Traces did not age while no controller ran

- **Found by** a model-run review of the tests that changed since 0.2.0. The fix of [k26-clock-ahead-expires-traces](k26-clock-ahead-expires-traces.md) had dropped the assertion that the retention clock catches up after an outage.
- **Cause.** The clock counted only time that a running process had measured.
- **Fix.** Each write of the clock stores the machine's boot ID and uptime. A later process of the same boot counts from there.
- **Test.** `TestRetentionClockCountsAnOutageOfAllControllers`, with a lower and an upper bound under right and wrong wall clocks.
- **Open.** After a reboot, only the wall clock knows the length of the outage, and a long outage gives the same input as a clock that is ahead. Counting it would bring back the early expiry. That assertion is expected to fail.
