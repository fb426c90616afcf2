# `rerun --flow` of a trace that was requested by address traced the wrong VM

**Found by** an independent, model-run test of the clients.

**Cause.** The controller stored the NIC that it had found as if the caller had named it.

**Fix.** `defaulted_fields` lists `vm` and `nic` in that case, so a rerun looks the NIC up again. Traces that 0.2.0 stored lack that record, and keep their NIC.

**Tests.** `TestReplySaysWhatWasLookedUpAndWhatWasRepeated`, and the reproducer.
