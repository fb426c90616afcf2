# A change of the secret lost webhook events

- **Found by** an independent, model-run review of the dependencies.
- **Showed** while the receiver answered 400 to a wrong signature: each event was skipped, without a `verdicts_omitted`.
- **Cause.** 400, 413 and 422 were taken for a judgement of one event.
- **Fix.** A refused event is [repeated](../webhooks.md) while later ones go on. It is skipped only if the destination accepts others between its refusals, and a `verdicts_omitted` then counts it.
- **Test.** `dependencies/webhook-secret-change-loses-events`, `TestEventsThatAreAllRefusedWaitAcrossACrash`, `TestEventThatIsRefusedAmongAcceptedOnesIsCountedAsOmitted`.
- **Cost.** An event that is always refused is sent 8 times or more.
