# A controller behind a slow link often answered no read

- **Found by** the reproducer of [waiting-get-stale](waiting-get-stale.md), whose harness failed now and then.
- **Showed** as `unavailable` from a controller with a quorum round of 1.5 to 3 s.
- **Cause.** A round was abandoned after 3 s, although its callers wait for 5 s. A trace that had just left etcd needed a second round.
- **Fix.** A round has no timeout of its own, and the archive is read at the revision of the first round.
- **Wrong guess.** That the timeout was the only cause: without it, 27 of 80 reads still failed. Without the second round too, 11 of 80 did, all while reading or indexing the archive behind the slow link. Eight copies of the reproducer shared three cores.
- **Test.** `TestReadSucceedsIfEachQuorumRoundExceedsTheOutageTimeout`. Only those counts show the second round.
- **Harness.** The reproducer runs further rounds if none of its five was answered. Its proxy threads also raced with the main thread for the choice of a port, which once kept the cluster from forming. The runner no longer restarts a script.
