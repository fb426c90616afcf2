# An enrolled switch accepted a revoked collector

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** Revocations travelled only in `ca.pem`, and nobody copies that to a switch that enrols.

**Fix.** The switch polls `ListRevocations`, and adds the keys to a file of its own that is read with `ca.pem`.

**Rejected.** The check-in alone would take a day. Appending to `ca.pem` could undo an operator's concurrent copy. Replacing the list would revive a key whenever a controller with an older file answers.

**Cost.** Up to about 270 TLS handshakes a second over all controllers, by calculation. With 40,600 switches a revocation takes up to 203 s. A stolen controller key can revoke collectors at switches that it reaches.

**Tests.** `TestEnrolledSwitchRefusesARevokedCollector`, `TestRunningSwitchFetchesAndKeepsARevocation`.
