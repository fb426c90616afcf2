# A switch that no collector had subscribed to discarded its records

- **Found by** an independent, model-run review of the known issues.
- **Showed** as a verdict without deliveries, after an outage of all collectors that began before they knew the last hop.
- **Cause.** Records outlived their lease only if a `Subscribe` had asked for that. Those that an agent recovered after a restart never did.
- **Fix.** All records that no collector has released stay as an ended epoch for a day, or until their memory is needed. `Subscribe.awaits_verdict` is gone.
- **Test.** `TestRecordsOfAnUnsubscribedSwitchOutliveAnOutage`, `TestEndedEpochIsKeptUntilItIsStoredOrExpires`.
- **Cost.** Buffer memory that no running trace needs.
