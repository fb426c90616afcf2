# A firewall's log of an outbound connection was read in reverse

**Found by** an independent, model-run test of the connectors and the command line.

**Symptom.** `Built outbound TCP connection 1 for outside:A to inside:B` traced A to B without a notice, although B had opened the connection.

**Cause.** That format gives the outer end first, and the parser took `to` for the direction.

**Fix.** The ends of `Built outbound` are swapped. `Teardown` does not give the direction, and gets a notice.

**Tests.** `TestFirewallConnectionLogGivesTheInitiatorAsSource`.
