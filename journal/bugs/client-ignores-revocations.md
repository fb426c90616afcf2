# The command line sent its token to a revoked controller

**Found by** a reading of the manual, which stated it as a limit.

**Cause.** `--ca-file` was read as a list of authorities only.

**Fix.** It is read as `ca.pem` is on a node, and the handshake fails for a revoked key. The call then goes to another controller.

**Still open.** Browsers and other programs take only certificates from `ca.pem`, so nothing in that file can revoke one for them: `TestOrdinaryClientRefusesARevokedController`. Replacing the authority does.

**Tests.** `TestRevokedControllerGetsNoToken`.

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
