# A standby gateway was named for flooded copies

**Found by** an independent, model-run test of OVN.

**How it showed.** The provider's switch flooded a stream to both gateways. The guest got every datagram, and 15 of 39 marks were called dropped at the standby.

**Cause.** Each gateway marks its own copy, and the standby's discard counted as a loss.

**Fix.** The agent reports that no port of the chassis has the frame's address. Such a drop on entry names a gateway only if the others watched and matched nothing. A silent drop on entry does not while the same connection passes another gateway.

**Test.** `ovn/standby-gateway-blamed-for-flooded-copies`.

**Cost.** The flow is `delivered_elsewhere`, and not `no_loss`.
