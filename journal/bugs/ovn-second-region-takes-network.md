# A logical switch in one OVN gave its tenant the VMs of another OVN

- **Found by** an independent, model-run test of the clients.
- **Showed** when two tenants each had a logical switch `default`, in two regions whose followers had `--allow-removal`.
- **Cause.** An import took over another source's network, and with it the tenant of that source's NICs.
- **Fix.** The controller refuses that, whatever the flags, also if the other network appears during the import. Its error lists the networks, and `import-ovn` then puts its source before their IDs.
- **Test.** `clients/ovn-second-region-takes-network`, `TestImportKeepsTheUpdatesThatAddTheSecondSource`.
