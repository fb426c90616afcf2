# A guest packet was twice lost in the setup of the Open vSwitch scenario

**Found by** a run of `.ci/run`.

**How it showed.** In `TestOpenVSwitchScenario` one unmarked guest packet left hv-b and reached no capture, 4.5 s into a setup that takes about 10 s, before any trace.

**Cause.** Unknown. 141 more setups lost no packet, nor did nine whole runs, three of them with all cores stalled for 0.25 to 0.7 s every few seconds. It was either a reply that the lab's router did not pass on, or a packet for the VXLAN endpoint. Each capture starts before its flows, and Open vSwitch reads a packet only beside the capture.

**The second time,** at 91545e14, the run printed the packet: the first SYN for the VXLAN endpoint, 5.7 s before the first trace. It vanished between the lab's router and that endpoint, where no agent runs, and no drop counter had it.
It was the first packet ever on that link.

**Change.** The setup now waits until the endpoint answers the router's ping, before it starts that tenant's flows. Every guest packet still counts. That the link was not yet active is a guess, which no run has reproduced. Left to try: tracing `kfree_skb`.
