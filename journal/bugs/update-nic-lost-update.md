# Concurrent `inventory update nic` commands undid each other

**Found by** an independent, model-run test of the clients: both exited with 0, and one change was gone.

**Cause.** The command read the NIC, filled the omitted fields in, and put the whole entry without a precondition.

**Fix.** `UpdateInventory` takes `expected_nics`, and checks them in the version that its write is conditional on. The command reads and tries again after `aborted`.

**Rejected.** A field mask would be shorter, but a controller that does not know it would store a partial entry or nothing, and report success.

**Tests.** `TestUpdateFromAnOutdatedNICIsAborted`, `TestInventoryUpdates`, and the reproducer.
