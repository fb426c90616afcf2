# Different VXLAN ports blamed the underlay

**Found by** an independent, model-run test of the reports.

**How it showed.** The verdict was a lossy link, or `mark_lost` with the ports exchanged.

**Cause.** As in [missing-vxlan-interface-blames-link](missing-vxlan-interface-blames-link.md). Port 4789 was always parsed, but without an interface its TTL was not read.

**Fix.** The same. A receiver that watches only some ports, as Open vSwitch does, states them, and the proof compares the sender's port. `hoptrace check` still does not compare the ports of two hosts.

**Test.** `reports/vxlan-port-mismatch-blames-underlay` and `TestReceiverMustHaveWatchedTheTunnel`.

**Cost.** No link into an agent of 0.4.0 or earlier is named, nor one from such an agent into Open vSwitch.
