# The drop history showed zero for a port that was down

**Found by** an independent, model-run test of real hosts.

**How it showed.** A guest missed 334 datagrams while its NIC was down, and its history had no drop and no gap.

**Cause.** A bridge floods the packets for such a port, so the kernel frees none.

**Fix.** The agent reads the kernel's notifications of links, and gives a port and its switch the gap `gap_port_down` while the port is down, however briefly.

**Test.** `hosts/drops-omit-down-port`, and `hosts/drops-equal-guest-loss --short-outage`.

**Cost.** One netlink socket. The sender's history still has nothing, because its packets were flooded and not dropped.
