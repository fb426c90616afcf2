# A trace went on after its receiver changed tenant

**Found by** an independent, model-run test of [a fix](inbound-trace-marks-at-transferred-nic.md).

**How it showed.** A trace to a global IPv6 address, or to a prefix, was not cancelled when the inventory gave the receiver to another tenant.

**Cause.** The check took only RFC 1918 and unique local addresses for those of the network, and a plan lists no receiver for a prefix.

**Fix.** Any address that the plan has for the receiver counts. `TestTransferOfAReceiverIsFoundForEveryAddressRange` shows it.

**Open.** For a prefix, nothing records whose a receiver was at the submission. Cancelling for every reply origin of another tenant was rejected: any change of the inventory would end a wildcard trace to a peered tenant or its backend. The marked replies answer the tenant's own packets, as in a trace that starts after the transfer. `access/trace-outlives-transfer-of-unlisted-receiver` is expected to fail.
