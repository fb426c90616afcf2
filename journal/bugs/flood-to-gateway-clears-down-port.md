# A flood for a NIC that was down gave `no_loss`

**Found by** an independent, model-run test of verdicts on Linux.

**How it showed.** The port of a VM with an unlisted public address went down. The flooded copy left at the gateway's external port, and counted as delivered.

**Cause.** Only the other copies at the last hop were compared with that exit.

**Fix.** An exit from the cloud is no delivery if a hop flooded the packet to a tunnel while the port of a NIC was down.

**Cost.** A healthy flow that is flooded to its gateway beside such a port is `delivered_elsewhere`.

**Test.** `TestFloodToTheOnlyGatewayIsOnThePathOfAnOutsideAddress`.
