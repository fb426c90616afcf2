# A rule from `iptables -nvL` lost its conditions without a notice

**Found by** an independent, model-run test of the clients.

**Cause.** Its addresses are positional, so it was read as a log line, whose other fields are no conditions.

**Fix.** `rewriteListedRule` turns the row into the syntax of `iptables-save`, for which conditions, negations and notices already work.

**Tests.** `TestRemarksAndPayloadsDoNotChangeTheFlow`, `TestAnotherValueGivesARefusalOrANotice`, and the reproducer.
