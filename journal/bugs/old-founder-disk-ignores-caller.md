# A disk from before the growth started alone after its controller had seen a newer log

- **Found by** an independent, model-run test of the fix of [grown-cluster-split](grown-cluster-split.md).
- **Showed** after a power loss of a cluster grown from 1 to 3: the founder, with its old disk, waited beside one added member, and started alone when that one restarted. It answered `not_found` for acknowledged traces, and acknowledged new ones that the recovery discarded.
- **Cause.** A sole voter waited only for the 2 s of listening. Callers that did not answer in the current round counted only for a founding. Likewise, a running sole voter forgot a split a few seconds after the last call.
- **Fix.** A sole voter waits for every caller that has claimed it, and while any earlier round saw a newer log of its cluster. A split lasts until a restart if the caller has the same cluster ID or its etcd runs.
- **Test.** `TestOldFounderWaitsForAbsentCaller`, `TestSplitOfOldDiskOutlastsTheCaller`, the rows "sole disk" of `TestDecideAdmission`.
- **Cost.** An intact sole controller needs a restart or a vouch if a learner, or a controller that missed its removal, calls it in those 2 s and then stays down.
- **Open.** Callers are kept in memory. If the founder itself restarts while all added members are down, it starts alone, as in grown-cluster-split.
