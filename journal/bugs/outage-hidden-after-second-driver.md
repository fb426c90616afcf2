# An outage was hidden once a trace had asked for a second driver

**Found by** an independent, model-run check of recorded histories.

**Symptom.** After 31 s without a collector, verdicts said `no_traffic` or asked to check a healthy agent.

**Cause.** A new owner recorded no outage if `needs_second_driver` was set, which it stays for good. Outages also lived only in memory, so the next takeover lost them.

**Fix.** The exception is gone: the [controllers say](false-outage-after-scale-out.md) whether a collector was live. Every write stores the outages so far in `outage_ages`.

**Cost.** At most 8 intervals in the state of a trace that had outages.

**Tests.** `TestOutageIsTakenFromTheControllersAndStored`, and the reproducer.
