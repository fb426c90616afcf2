# A pasted line's actions, payload or comment changed its flow

**Found by** an independent, model-run test of the clients.

**Cause.** Keys and protocol names were read anywhere in the line.

**Fix.** `removeRemarks` first takes out actions, comments, URL queries and what tcpdump prints after the transport header.

**Tests.** `TestRemarksAndPayloadsDoNotChangeTheFlow`, and the reproducer.
