# A guest packet was once lost in the setup of the Open vSwitch scenario

**Found by** a run of `.ci/run`.

**How it showed.** In `TestOpenVSwitchScenario` one unmarked guest packet left hv-b and reached no capture, 4.5 s into a setup that takes about 10 s, before any trace.

**Cause.** Unknown. 141 more setups lost no packet, nor did nine whole runs, three of them with all cores stalled for 0.25 to 0.7 s every few seconds. It was either a reply that the lab's router did not pass on, or a packet for the VXLAN endpoint. Each capture starts before its flows, and Open vSwitch reads a packet only beside the capture.

**Fix.** None yet. A run that loses a packet now prints its sender, its flow and the kernel's drop counters of each namespace of the underlay. Left to try: tracing `kfree_skb`.
