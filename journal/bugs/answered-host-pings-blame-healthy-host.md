# A host's answered pings named that host

**Found by** an independent, model-run test of earlier suspicions.

**How it showed.** A host pinged its guest through a raw socket and got every answer. A trace of the VM and the drop history called the answers dropped.

**Cause.** The raw socket gets a clone, and `ping_rcv` frees the original with `NO_SOCKET`.

**Fix.** That reason proves nothing for an echo reply that may have been cloned. See [the design](../freed-buffers.md).

**Test.** `leads/answered-host-pings-blame-healthy-host`.

**Cost.** Like any packet that a socket of the host takes, a marked answer is unproven, so the trace of the VM gives `records_incomplete`. A trace with a flow is not affected.
