# Empty disks formed a second cluster beside a grown one

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** when the first controller of a cluster that `member add` had grown restarted with an empty disk: it was ready, and answered `not_found` for every trace.
- **Cause.** The disk guard asked only the members of `--initial-cluster`, and ignored those that dialled it. A disk from before the growth had the same effect.
- **Fix.** The peer listener records who calls it, from Raft's headers and the guard's requests, and the guard asks those too. A cluster forms, and a sole member starts, only after 2 s of listening; forming also needs an answer from each caller that has data, and from the initial members of every controller that answers. If the others were all down, that cannot help; the second cluster then refuses API requests and [collectors](second-cluster-keeps-collectors.md), and is not ready, once one of them calls it.
- **Test.** `TestFounderJoinsGrownCluster`, `TestEmptyFoundersWaitForAddedMember`, `TestSecondClusterAnswersNothingOnceContacted`.
- **Cost.** 2 s at the first start, and at each start of a sole controller. A controller of an abandoned cluster that still has these as members stops their API until it is stopped, unless it [knows that it was removed](removed-controller-stops-restored-cluster.md).
- **Open.** Until the first of the others returns, the second cluster answers as a new one.
