# The command line sent its token to a revoked controller

**Found by** a reading of the manual, which stated it as a limit.

**Cause.** `--ca-file` was read as a list of authorities only.

**Fix.** It is read as `ca.pem` is on a node, and the handshake fails for a revoked key. The call then goes to another controller.

**Still open.** Browsers and the store's outgoing connections do not read revocations, and an enrolled agent does not fetch them.

**Tests.** `TestRevokedControllerGetsNoToken`.
