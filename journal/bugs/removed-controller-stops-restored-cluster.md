# A removed controller stopped a restored cluster

- **Found by** an independent, model-run test of the fix of [grown-cluster-split](grown-cluster-split.md), which caused it.
- **Showed** when a removed controller ran during or after a restore. The new cluster refused every API request, or did not form and advised a vouch, which would have adopted the removed controller's disk.
- **Cause.** The guard took every caller's disk as that of a current member. A removed member often stops before the removal reaches its log.
- **Fix.** A controller records its removal in `member/removed` when etcd stops for it, or when a running member tells its guard; a committed removal in its log counts too. Its requests and reports say so. Its claim is no split of another cluster, and its log counts only beside a disk of the same cluster. A cluster forms beside it only if all members on its disk answer. The errors say which controller to stop.
- **Rejected.** Silencing a removed controller altogether: its disk may be the only sign that an old or empty founder's cluster has grown. Ignoring callers whose etcd does not run: an added member with the only data waits in the guard too.
- **Test.** `TestRemovedControllerDoesNotStopNewCluster`, `TestControllerLearnsOfRemovalAtItsNextStart`, the rows "removed controller" of `TestDecideAdmission`.
- **Cost.** A removed controller's disk cannot be vouched for as the last copy.
- **A missed removal.** A controller that was down during its removal cannot record it. A finished restore shows that the operator has abandoned the earlier cluster, so a waiting controller of another cluster is then no split; a running one still is. The reproducer's variant `--missed-removal` tests it.
- **Open.** Before the restore, that controller has the same disk as an added member with the only data, and stops the new cluster while it runs (`TestControllerThatMissedItsRemovalDoesNotStopNewCluster`, expected to fail). Ignoring it would bring back [grown-cluster-split](grown-cluster-split.md).
