# The second incident of rules with one ID was never sent

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** for two rules with one group and ID but different texts.
- **Cause.** The webhook and the list each had their own identity of an incident, and the webhook's lacked the rule's text and groups.
- **Fix.** Both use `commoncause.HashIncident`. An incomplete list no longer makes the webhook forget what it has sent.
- **Test.** `history/second-rule-incident-never-sent`.
- **Cost.** An incident of a rule or an overflowing NIC that lasts through the upgrade is sent once more.
