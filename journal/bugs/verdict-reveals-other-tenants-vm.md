# A limited token read another tenant's VM name, private address and rules

**Found by** an independent, model-run test of access control, by tracing to the other tenant's public address.

**Cause.** Only the tenant of the traced NIC was checked. The verdict, its wording and the evidence of every hop were returned whole.

**Fix.** Package `redaction` filters a copy for every reply: get, watch with its progress, cancel, list, a repeated submission, and incidents. A value stays only if the request or the inventory shows it to be
the caller's. The wording is derived from the copy. Evidence and late records are left out if anything is hidden, or if they have such a value themselves.

**Rejected.** Hiding what is known to be another tenant's fails open for a VM that the inventory lacks. The tunnel's network identifier does not tell tenants apart: OVN has one for each logical switch,
and a shared network has one for several tenants. Deciding at the commit would not cover the traces that are already stored.

**Cost.** A limited caller's reads look the ports and addresses up in the inventory. It no longer sees the rule of a router that its network does not list, or that of a peer which has left the inventory.

**Later.** Rules on the traced NIC's own switch needed [another fix](other-tenants-rule-still-shown.md).

**Tests.** `TestLimitedCallerSeesNothingOfAnotherTenant`, and the reproducer.
