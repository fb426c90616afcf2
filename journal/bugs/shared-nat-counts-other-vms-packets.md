# A wildcard counted other VMs behind its NAT address

**Found by** an independent, model-run test of [a fix](wait-for-loss-ignores-outage-of-many-connections.md).

**How it showed.** A lossless flow was `unsampled_loss`, with 322 of 1,746 packets missing. They were another VM's.

**Cause.** A requested counter has no source port, so behind a source NAT it covers every VM. That is safe for a proof of silence, and was taken for the flow.

**Fix.** Only counters with the client's own address are compared. `marking/shared-nat-counts-other-vms-packets` shows it.

**Cost.** Behind a source NAT, an outage between two marks of a wildcard is missed, as before that fix.
