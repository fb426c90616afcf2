# One `cluster init` formed two clusters

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** in a restore of a cluster that had grown by a controller whose name sorts first.
- **Cause.** The first name of each controller's own `--initial-cluster` founded a cluster with that list.
- **Fix.** Only the list of the controller that has the request forms, and requests with different lists form none.
- **Test.** `operator/init-forms-two-clusters`, `TestOnlyTheRequestedInitialClusterForms`.
