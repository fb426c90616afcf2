# The incident of an overflowing NIC was sent twice

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** when traces from a second sender joined it.
- **Cause.** The webhook's identity had the sender, which the incident's key lacks.
- **Fix.** [One identity](second-rule-incident-never-sent.md), without the sender of an overflow.
- **Test.** `history/overflow-incident-sent-twice`.
