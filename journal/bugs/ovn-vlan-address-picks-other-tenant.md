# A private flow was traced at another tenant's VM on a VLAN

- **Found by** an independent, model-run test of the clients.
- **Showed** when a tenant's network behind a router had a `localnet` port: `import-ovn` stored its private addresses as public.
- **Cause.** Every logical switch with a `localnet` port counted as a provider network.
- **Fix.** One that lies behind a router with a gateway elsewhere does not. A private address is public only on a network that a router's gateway port joins.
- **Test.** `clients/ovn-vlan-address-picks-other-tenant`.
- **Cost.** A flow from a private address of a provider network without any router needs `--vm`, `--network` or `--tenant`.
