# Clock steps on one controller after another ended traces

- **Found by** an independent, model-run test of the leads of earlier tests.
- **Showed** as `tracer_unavailable` for an outage of 10 minutes that never happened.
- **Cause.** A peer's largest offset counted for up to 10 s, so a corrected clock formed a majority with the next wrong one.
- **Fix.** Heartbeats have the monotonic time too, and a step between the two clocks discards the peer's readings.
- **Test.** `leads/clock-steps-in-turn-end-traces`.
