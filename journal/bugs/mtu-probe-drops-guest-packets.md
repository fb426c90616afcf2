# An idle agent's MTU measurement made the host drop guests' packets

- **Found by** an independent, model-run test of real hosts.
- **Showed** behind a router that fragments VXLAN packets: the route to the peer got a lower MTU for 10 minutes, and the tunnel dropped large packets.
- **Cause.** The kernel gives the error "fragmentation needed" to every raw ICMP socket, and each lowers the MTU of the route.
- **Fix.** The underlay's ingress program discards the errors about the agent's own requests, which it recognizes by their IP identification. A host that cannot send the mark's option measures nothing. Requests by UDP were rejected: a kernel limits its replies to one a second.
- **Test.** `hosts/mtu-probe-drops-guest-packets` and `TestMTUProbeChangesNoRouteBesideARawSocket`.
- **Cost.** At first the agent also discarded [some errors of guests](guest-icmp-error-discarded.md).
