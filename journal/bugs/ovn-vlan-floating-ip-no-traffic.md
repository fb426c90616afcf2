# A flow to a floating IP on a VLAN network gave `no_traffic`

- **Found by** an independent, model-run test of the clients.
- **Showed** on real OVN, while the VM received the flow.
- **Cause.** The network had no gateways, because it [counted as a provider network](ovn-vlan-address-picks-other-tenant.md).
- **Fix.** It has its routers' gateways.
- **Test.** `clients/ovn-vlan-floating-ip-no-traffic`.
