# A queue below a VLAN port dropped packets that counted as delivered

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** 278 of 740 packets were lost, and the verdict was `no_loss`.

**Cause.** The VLAN driver's acceptance was the send.

**Fix.** A stacked port sends a packet when the lowest interface does. Refusing such ports was rejected: a VLAN is a usual external port.

**Test.** `TestStackedPortSendsOnlyWhenTheInterfaceBelowItDoes`, and `reproducers/connectors/stacked-port-queue-loss-cleared`.

**Cost.** A stacked port lost its count of leaving packets; see `healthy-tcp-inconclusive-at-stacked-port`.
