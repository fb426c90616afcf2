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

## Details at 0.4.0

The manual has these in shorter form.

### Tenants (access.md)

A viewer or tracer can be limited to tenants, in the API and on the page alike. An admin cannot, because a backup or an import covers all.

The status, and the names, tunnel addresses and interfaces of the switches in the caller's own verdicts, stay visible. A redacted trace has no outer source ports. A port, address or rule is shown only if it is known to be the caller's. The stored trace is whole, and a token without a limit reads and verifies it.

A switch enforces the rules of all its VMs. So each site with a rule has one `refused_packet`, and the verdict's commit decides from the inventory whose rule it is. Later changes of the inventory do not alter that.

| The switch reported | The rule is shown if |
|---|---|
| The port for which the packet was bound | That NIC is the caller's, and at the first hop the sender's too |
| No port, and had not translated the destination | The sender is the caller's or outside, and every NIC with that address is the caller's. If none has it, the request must name it, it must be a public IPv4 address, and the rule must be at the sender's switch or at a router or gateway of the network |
| No port, and had translated it | Never: tenants share private addresses |

The rules of a running trace, and of a verdict that 0.3.0 or earlier committed, are hidden.

The controllers cancel a trace about a second after the inventory gives another tenant the NIC, or the public or routed address, at which it marks. The receivers of a destination prefix are not checked. While the traced NIC or that address is not the caller's, also after a VM's removal, all tuples of the trace are hidden.
