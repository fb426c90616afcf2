# `import-ovn` skipped ports with dynamic addresses

**Found by** an independent, model-run test of the connectors.

**How it showed.** A port with the addresses `dynamic` was skipped with "addresses is empty".

**Cause.** `ovn-northd` copies the keyword to `Port_Binding.mac`. The assigned addresses are only in the northbound `dynamic_addresses`.

**Fix.** Once a bound port has the keyword, the import also follows that column, at `--ovn-northbound` or `$OVN_NB_DB`.
The southbound ARP responder flows were rejected: they do not name the port, and would need a monitor of all logical flows.

**Test.** `TestInventoryFollowsDynamicAddresses` and `connectors/import-ovn-skips-dynamic-addresses`.

**Cost.** With such ports, an import fails while no northbound server answers.
