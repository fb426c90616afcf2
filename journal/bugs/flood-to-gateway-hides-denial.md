# A flood to the only gateway hides its denial

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** A denial at the gateway gave `delivered_elsewhere`.

**Cause.** Since floods are reported, every end at a switch that the inventory does not have for the destination is ambiguous. A gateway is such a switch for an outside address.

**Fix.** None yet. `connectors/flood-to-gateway-hides-denial` is expected to fail. Left to try: taking the network's gateways for the destination of an outside address.
