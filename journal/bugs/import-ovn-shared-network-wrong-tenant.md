# On a shared OVN network, one project's token traced another project's VM

**Found by** an independent, model-run test of the connectors.

**Cause.** A network has one tenant, and `buildInventory` took that of the port whose name sorts first.

**Fix.** A logical switch with the ports of several tenants becomes one network for each, `NAME@TENANT`.

**Rejected.** A tenant for each NIC would change the inventory's file format, its stored form and every lookup by tenant.

**Cost.** A flow between two projects on such a network is traced from its source VM, and not as an inbound flow. A limited token does not see a rule at its own host for such a flow, because the peer may be on that host too.

**Tests.** `TestNetworkHasOneTenantAndOneLogicalSwitch`, and the reproducer.
