# Splitting dropped every marked buffer on a deep stack of interfaces

- **Found by** an independent, model-run test of real hosts.
- **Showed** on a host that routes by a VLAN, a bridge and VXLAN, over a VLAN on a bond: a trace dropped 363 packets of a healthy stream, and named the host.
- **Cause.** The split added three levels of transmit recursion, and the kernel allows 8.
- **Fix.** The splitter is deleted: [a buffer leaves whole](../whole-buffers.md).
- **Test.** `hosts/split-exceeds-transmit-recursion`: the guest now misses 0 of 10,947 packets, and the verdict is `no_loss`.
- **Cost.** See that entry.
