# A missing VXLAN interface named a healthy link

**Found by** an independent, model-run test of real hosts.

**How it showed.** The receiver's interface on UDP port 8472 was deleted. It dropped every packet, and the verdict named the link.

**Cause.** The programs skipped each UDP port without an interface, while the agent reported complete records.

**Fix.** They recognize a peer's tunnel packet by its header on any port. The verdict names the host, and the port without an interface. See [the design](../reception.md).

**Test.** `hosts/missing-vxlan-interface-blames-link`.

**Cost.** Each arriving UDP packet has its first 4 bytes compared. That was not measured.
