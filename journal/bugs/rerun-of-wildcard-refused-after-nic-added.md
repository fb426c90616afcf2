# A rerun of a wildcard was refused after its VM got a second NIC

**Found by** an independent, model-run test of [a fix](rerun-after-address-move-traces-old-nic.md), which caused it.

**How it showed.** The rerun of a trace with `*` as the near address exited with 2 and asked for a NIC, although the earlier one was unchanged.

**Cause.** The NIC was looked up again by its address, which a wildcard does not give.

**Fix.** If the earlier trace has a wildcard at its NIC, the rerun names that NIC.

**Failed attempt.** Keeping the earlier NIC among all that a wildcard matches. The controller cannot tell at which end the wildcard was, so a rerun whose address had left the VM changed its direction. `TestRerunInANamedVMFollowsTheAddress` caught it.

**Tests.** `TestRerunOfAWildcardKeepsItsNIC`, and the tester's script.
