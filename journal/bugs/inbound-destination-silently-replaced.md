# An inbound trace silently watched another destination address

**Found by** an independent, model-run test of the clients.

**How it showed.** A denied flow from a VPN to a routed address was `no_traffic`, because the trace watched the NIC's floating IP in its place.

**Cause.** Public addresses replaced the requested private one, and the verdict did not say what was watched.

**Fix.** The gateways watch both, if the private address identifies the network there. `watched_entries` has the addresses, and the wording names them unless they are just the requested one.

**Test.** `TestPlanWatchesWhereTheRequestedFlowCanEnter` and `clients/inbound-destination-silently-replaced`.

**Cost.** Such a request has twice the origins, and searches the networks of its gateways for the address.
