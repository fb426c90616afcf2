# An agent of 0.2.0 refuses collectors after it gets a copy of a new authority's file

**Found by** an independent, model-run test of the access fixes.

**Cause.** A new authority certifies collectors with a second root, which `ca/ca.pem` does not list, so that an external etcd that trusts the file refuses their keys.

**Open.** etcd and an earlier agent verify clients with the same library, so no one file can admit collectors at one and refuse them at the other. The files that `certs issue` and `certs renew`
write list both roots, and the manual and the changelog name that step.

**Failed attempt.** With both roots in `ca/ca.pem` this reproducer passed 5 of 5 runs. But an etcd that trusts that file, the only one that 0.2.0 offers, then admits collectors, and the controller
refuses it: `collector-key-opens-external-etcd` failed. A separate file for etcd would break every such setup to help only new authorities with old agents, so the change was undone.

**No encoding separates them.** The agent of 0.2.0 reads only PEM blocks of type `CERTIFICATE`, and etcd takes every block as a certificate. So etcd has each root that the agent has, and both check the client
usage. A chain that a collector shows only to agents would not help, because the holder of its key can show it to etcd.

**Left to try.** Both roots in `ca/ca.pem`, with etcd's `--client-cert-allowed-hostname` to refuse collectors. That changes every external etcd's settings, and the controller's check of it.

**Test.** The reproducer, expected to fail.
