# An inbound trace showed the address and rule of another tenant's backend

**Found by** an independent, model-run test of the clients.

**Cause.** Every rule on the forward path of an inbound trace counted as the caller's, and only the client's address of a tuple was checked.

**Fix.** The translated destination must be the traced NIC's or another of the caller's, on the switch that has it. The site's `refused_packet` gives that address.

**Cost.** In 60 traces of a tenant's own flows, 2 lost their rule: a gateway refused packets that it had translated to an unlisted virtual address.

**Tests.** `TestRuleAndAddressOfABackendAreShownOnlyToItsTenant`, and the reproducer.
