# Without collectors, a trace never ended

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** 75 s after its deadline, also for a cancelled trace. Both kept their admission slots.
- **Cause.** Only collectors proposed verdicts.
- **Fix.** After a minute without any collector, each controller runs the tracer of an overdue or cancelled trace with connections that all fail locally, and commits its verdict. A collector that returns attaches the switches' records.
- **Test.** `history/no-verdict-without-collectors`, `TestUnservedTraceGetsAVerdictThatAccusesNoSwitch`.
- **Cost.** A collector that returns after that minute can no longer prove a loss for a trace whose deadline has passed.
