# A replaced disk never joined once the original peers were gone

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as a controller that waited for two removed members, while the current ones dialled it.
- **Cause and fix.** Those of [grown-cluster-split](grown-cluster-split.md): the guard asks the controllers that call it.
- **Test.** `TestFounderJoinsGrownCluster`, in which no other member is in the initial cluster.
