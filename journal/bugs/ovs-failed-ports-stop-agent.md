# Two failed AF_XDP or DPDK ports stopped the Open vSwitch agent

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** With two such ports without a device on the traced bridge, a healthy flow was `hop_unreachable`.

**Cause.** Membership of the bridge was tested by port number, which is -1 for every failed port. One of them passed for a port of another bridge, which the agent refuses.

**Fix.** Membership is tested by name.

**Test.** `TestFailedPortsOfTheTracedBridgeDoNotStopTheAgent`. The script that found the bug was not kept: with the fix, on an overloaded emulator, all 30 marks arrived and it failed with `sample_incomplete`.

**Cost.** None.
