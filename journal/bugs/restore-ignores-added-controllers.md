# A restore ignored the segments of controllers that were not members yet

- **Found by** an independent, model-run test of backups.
- **Showed** as a restore without a warning, and nine traces `not_found`, although two running controllers had their segments.
- **Cause.** The founder forms the new cluster from its own `--initial-cluster`, without the added controllers, and a restore asked only voters.
- **Fix.** A restore is refused while a learner exists or a controller waits to be added. A backup names the controllers that keep segments, and a restore warns of those that the new cluster lacks.
- **Test.** `operator/restore-ignores-added-controllers`, `TestARestoreWarnsOfControllersOutsideTheCluster`.
- **Cost.** A restore onto controllers with new names prints that warning. A backup of 0.2.0 names none.
