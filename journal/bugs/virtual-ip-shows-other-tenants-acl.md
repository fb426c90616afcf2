# A limited token read another tenant's ACL

- **Found by** an independent, model-run test of OVN.
- **Showed** for a flow to another tenant's virtual IP, on the sender's gateway chassis.
- **Cause.** The denial has no port, and the inventory lacks the address, so the packet counted as bound for the outside and the rule as the sender's.
- **Fix.** A `to-lport` rule belongs only to the tenants of a known receiver. That holds for the agents of every release.
- **Test.** `ovn/virtual-ip-shows-other-tenants-acl`.
- **Cost.** A tenant's own `to-lport` rule for a router's port is hidden from its token.
