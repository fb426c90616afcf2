# A backend with the traced NIC's address and switch revealed its rule

**Found by** an independent, model-run test of [a fix](inbound-trace-shows-foreign-backend.md).

**How it showed.** A limited token read the rule of another tenant's backend.

**Cause.** A translated address that the traced NIC has was taken for that NIC, on its switch, without a look at the other NICs there.

**Fix.** It is not if another tenant has it on that switch. `access/inbound-overlap-shows-foreign-rule` shows it.

**Cost.** With such an overlap, the tenant's own rule for a packet to its public address is hidden too.
