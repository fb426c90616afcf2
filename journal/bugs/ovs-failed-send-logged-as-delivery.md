# The Open vSwitch agent logged failed sends as deliveries

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** An egress rule dropped a whole flow, and the verdict was `no_loss`.

**Cause.** Any packet of the port confirmed the send.

**Fix.** A packet socket copies the frames that the ports send, and a delivery needs its own frame.

**Test.** `TestAnotherFlowsSendConfirmsNoDelivery`, `TestDeliveryToAnInternalPortIsConfirmed`, and `reproducers/connectors/ovs-failed-send-logged-as-delivery`.

**Cost.** The kernel copies, and the agent reads, each frame to a port.
