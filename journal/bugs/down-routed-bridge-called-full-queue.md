# A stopped guest behind a routed bridge was called a full queue

- **Found by** an independent, model-run test of real hosts, with a generated host. 0.4.0 has it too.
- **Showed** as `queue_full` for 66 of 66 packets to a bridge whose only guest had set its NIC down.
- **Cause.** The bridge loses its carrier, and its qdisc then drops everything. The agent read the missing carrier only for a packet that it had seen enter a qdisc, and a bridge has no program for that.
- **Fix.** A qdisc's drop at any interface without a carrier is `port_down`, as it already was in the drop history.
- **Test.** `hosts/down-routed-bridge-called-full-queue`.
- **Cost.** None.
