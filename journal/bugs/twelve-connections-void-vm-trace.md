# Twelve connections voided the trace of a healthy VM

**Found by** an independent, model-run test of real hosts.

**Symptom.** A healthy VM with 12 connections gave `sample_incomplete`: 20% of the replies could not be marked.

**Cause.** Each connection had an origin of replies, and each waited for its own small grants.

**Fix.** One origin [watches the service](vm-trace-follows-no-replies.md).

**Tests.** The reproducer.

**Cost.** None measured.

**Open.** With 12 source addresses, the forward origins still wait for their own grants: `leads/twelve-addresses-void-vm-trace`.
