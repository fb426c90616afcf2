# A host that had lost its tunnel address blamed tracing

**Found by** an independent, model-run test of the connectors.

**How it showed.** No packet was delivered, and the verdict said that only marked packets were lost.

**Cause.** A marked packet for an address that the host lacks is no arrival, but unmarked ones were counted as received.

**Fix.** After a marked packet for such an address, no packet for it is counted until a refresh finds it on the host. Counting only listed local addresses was rejected: the count would be too low after each takeover.

**Test.** `reproducers/connectors/lost-tunnel-address-blames-tracing`.

**Cost.** One more lookup for an arriving packet of a counted flow.
