# A limited token read another tenant's rule, with a prefix or after a migration

**Found by** an independent, model-run test of the access fixes.

**Cause.** The owner of the peer's address was looked up only for a request with one address. A rule at the traced NIC's switch is shown unless that owner is on the switch when the trace is read.

**Fix.** Each address of the prefix that packets had is looked up. `TestPrefixDoesNotRevealAnotherTenant` shows that.

**Open.** After the peer has left the switch, its rule is shown, so the reproducer is expected to fail. Hiding every rule at that switch would hide the caller's own egress rules too.
Left to try: the switch reports the port whose rules refused the packet.
