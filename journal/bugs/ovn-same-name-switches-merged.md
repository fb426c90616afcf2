# `import-ovn` merged logical switches of one name

**Found by** an independent, model-run test of the clients and connectors: one tenant's token traced the other's VM.

**Cause.** Networks were indexed by `external_ids:name`, which OVN does not keep unique.

**Fix.** Logical switches that share a name get their UUIDs appended.

**Tests.** `TestNetworkHasOneTenantAndOneLogicalSwitch`, and the reproducer.
