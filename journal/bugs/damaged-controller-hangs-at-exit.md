# A controller that had found its database damaged did not exit

- **Found by** CI: `operator/corruption-at-runtime-no-alert` failed once. With a pause of 0.2 s after the damage it failed in 6 of 12 runs. 0.4.0 has the bug too.
- **Showed** as a process that served nothing and did not end, so that nothing restarted and repaired it.
- **Cause.** The check of the quota asked the stopped member for its status. etcd panics on a closed database with a lock held. The panic was recovered, and the next status waited for that lock.
  The first guess, that the test's damage had missed a copied page, was wrong.
- **Fix.** A status holds the lock that the member's stop takes, and is refused once that has begun.
- **Test.** `TestEachStatusOfAStoppedMemberIsAnError`.
