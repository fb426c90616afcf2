# An agent of 0.2.0 refuses collectors after it gets a copy of a new authority's file

**Found by** an independent, model-run test of the access fixes.

**Cause.** A new authority certifies collectors with a second root, which `ca/ca.pem` does not list, so that an external etcd that trusts the file refuses their keys.

**Open.** etcd and an earlier agent verify clients with the same library, so no one file can admit collectors at one and refuse them at the other. The files that `certs issue` and `certs renew`
write list both roots, and the manual and the changelog name that step. Left to try: list both roots in `ca/ca.pem`, and give etcd a file of its own.

**Test.** The reproducer, expected to fail.
