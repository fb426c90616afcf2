# Whose rule a verdict names

**Problem.** A switch enforces the rules of all its tenants. Each read inferred a rule's owner from the current inventory and a record of the submission. Six fixes had each added a case
([the first](bugs/other-tenants-rule-still-shown.md), [the last](bugs/foreign-rule-shown-after-own-vm-takes-its-host.md)), and a backend that came after the submission and left before the read still showed its rule.

**Decision.** The commit of a verdict stores the tenants whose rule each site may name, and a read only compares them with the token's. A port that the switch reported decides. Without one,
an untranslated address does, because it names the same NIC on every switch. A translated address names nobody: tenants share private addresses.

| option | result |
|---|---|
| Run the inference at the commit | Keeps all its cases, and shows the rule of a backend that leaves during the trace |
| Only a reported port | Hides every rule of the sender, and all rules at Open vSwitch, whose deny hook has no port |
| **A reported port, or else an untranslated address** | 560 lines deleted and 300 added. The submission no longer searches for overlaps, or builds an index of up to 50,000 NICs |

The stand-in switch now reports the port whose rules refused a packet, as the Linux agent does. That shows an own rule beside a neighbour with the same private address, and above 50,000 NICs, which were both hidden.

**Own rules that are now hidden** from a limited token:

- All rules of verdicts that 0.3.0 or earlier committed, and the provisional ones of a running trace.
- Without a reported port, a rule for a translated destination: inbound flows to a public address, replies through a NAT, and backends.
- Without a reported port, a rule on the way to another tenant's address, to an unlisted private or IPv6 address, or to an outside address that the request gives only as a prefix.
- All rules of a verdict whose commit could not read the inventory within 5 s.

The address of an own backend is hidden too, unless a packet was delivered or refused at its port.

**Cost.** A verdict with a rule waits for a few reads of the inventory, on a goroutine of its own. Others do not.

**What remains.** The inventory is trusted as it is at the commit. It may lag, and it does not show an address or a port name that went to another tenant and back within one trace.
