# Unused IDs were counted as discovery packets

**Found by** an independent, model-run check of recorded histories.

**Symptom.** 125 marked, 125 delivered and 175 discovery packets, after a reboot of the first hop.

**Cause.** Granted IDs that left the sample went into `discovery_count`, while `marked_count` has only those that are known to be used.

**Fix.** From evidence format 4 on they are in no count. Their packet group has `may_be_unused`, and the headline still discloses them.

**Cost.** None.

**Tests.** `TestRestartOnAHealthyPath` checks the sum, and the reproducer.
