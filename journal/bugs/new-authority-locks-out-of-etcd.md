# The steps that replace the authority omitted an external etcd

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** From step 3 on, etcd refused the controllers' new connections, and a restarted controller never became ready.

**Cause.** etcd reads its trusted authorities only at its start, and the steps never changed them or `--store-ca-file`.

**Fix.** The manual has the steps for etcd. The programs are unchanged.

**Tests.** The reproducer `operator/new-authority-locks-out-of-etcd` follows the new steps, and failed with the old ones. The variant with a separate authority for the store was not run.
