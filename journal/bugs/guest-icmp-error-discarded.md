# The agent discarded a guest's ICMP error

- **Found by** an independent, model-run test of real hosts. It came with [the fix of the MTU measurement](mtu-probe-drops-guest-packets.md), and is in no release.
- **Showed** without a trace: a routed guest got 99 of 100 errors "fragmentation needed".
- **Cause.** The IP identification of the quoted echo request alone identified it as the agent's.
- **Fix.** The request must also go from an address of the host to a peer, the error must be for that address, and the request must have a fixed ICMP checksum, which the agent arranges in its data.
- **Test.** `hosts/guest-icmp-error-discarded`: 100 of 100.
- **Cost.** A guest behind the host's source NAT that pings a peer's tunnel address still matches with a chance of 1 in 2^32.
