# A trace marked and showed the packets of its NIC's or routed address's next tenant

**Found by** an independent, model-run test of the clients.

**Cause.** Only a gateway's public address was checked again after the submission. Redaction took the traced port and its switch for the caller's although the inventory no longer did.

**Fix.** Controllers cancel a trace if another tenant has the NIC or the address of one of its origins. While the traced NIC is not the caller's, no tuple or rule is shown.

**Cost.** Traces of a removed VM lose those details too: a transfer that is followed by a removal looks the same. After a change of the inventory, each controller reads the NICs of the running traces once a second for 6 s.
A routed address that both tenants list is not searched for, because that reads all networks. The trace is cancelled once its own tenant's entry is gone.

**Tests.** `TestTraceIsCancelledWhenItsNICOrAddressMovesToAnotherTenant`, and the reproducers `trace-outlives-nic-transfer` and `inbound-trace-outlives-routed-address`.
