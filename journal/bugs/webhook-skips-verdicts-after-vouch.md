# A webhook skipped verdicts after a true vouch

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** when an operator vouched for an intact disk: the webhook got none of the next 20 verdicts.
- **Cause.** A vouch invalidates resume tokens, and the webhook then started from the time at which it noticed.
- **Fix.** The cursor is in the store, so a rollback affects it like the verdicts. The webhook continues from its position in the archive, and repeats all decided traces in etcd.
- **Test.** `history/webhook-skips-verdicts-after-vouch`.
- **Cost.** Repeats after a vouch, with the same `webhook-id`.
