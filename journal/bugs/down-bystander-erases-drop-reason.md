# A port that is down erases the reason of a drop at another port

**Found by** an independent, model-run test of the Linux agent.

**How it showed.** A bridge flooded a flow to an address that the inventory lacks, and the qdisc of the only port that was up dropped it. With an unrelated port down, the verdict had the right host and `unknown`. Without that port it had `queue_full`.

**Cause.** Since b2cb75a2 the agent records `port_down` for each port that a flood omits. The two copies then end differently, at ports of which neither is known to have the address, so `selectCopyClaim` gives no reason.

**Rejected without a run.** Omitting `port_down` beside another drop would restore `queue_full`. But the records are the same if the address is behind the port that is down and the full qdisc is a bystander's, and that reason would then be wrong.

**Still open.** A fix needs evidence of the address's port. `connectors/down-bystander-erases-drop-reason` is expected to fail.
