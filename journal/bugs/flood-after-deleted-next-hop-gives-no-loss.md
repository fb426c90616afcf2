# A flood for a deleted port gives `no_loss`

**Found by** an independent, model-run test of [a fix](flood-to-gateway-clears-down-port.md).

**How it shows.** The port of a tenant's firewall is deleted, as when its VM stops. The bridge floods the flow, and the copy leaves at the gateway's external port. The verdict is `no_loss`, or names the gateway if that drops the copy.

**Cause.** A deleted port leaves no record, so the evidence equals that of a healthy flood to the gateway.

**Fix.** None is possible from these records, short of making every such flood inconclusive. Left to try: reporting whether the gateway took the frame as one for its own MAC address.

**Test.** `TestFloodAfterTheNextHopsPortWasDeletedIsInconclusive` is expected to fail.
