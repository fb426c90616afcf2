# One invalid line in the token file stopped every controller at its next start

**Found by** an independent, model-run test of access control.

**Cause.** The start failed on an error that a reload only logged.

**Fix.** Both use one function. The start fails only if the file cannot be read, or has an invalid line and no valid one.

**Tests.** `TestNoPrefixOfTheFileWidensATokenOrStopsTheStart`, and the reproducer.
