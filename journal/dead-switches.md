# A third of the fleet is dead

## Problem

By the code, every collector got every outage twice a second, and dialled up to 256 failed switches a second. Each waiting trace dialled too, every 2 s, and got a second driver that did the same.
And a switch that was first needed late began its own minute until it counted as down: in `zone-loss --scale 0.05` the dead switch wait p99 was 59.9 s, against a target of 20.

## Design

| cost | bound |
|---|---|
| Dials to switches that are known to have failed, and so the handshakes at their return | 1,000 a second for the fleet, divided among the collectors. Interactive traces first |
| Entries in the collectors' lists | 256 for all. Each other switch goes to its reporters and to one more collector, in turns |
| Failures that no trace needs | 1,024 for each collector, and none is probed in a failed zone |
| Second drivers | A batch trace gets one only when another collector is known to reach the switch |
| A quiet connection | One heartbeat in 4.5 s, instead of a probe and its answer in 4 s |

A zone is reported and merged like one switch that answers when any of its switches does. While it is suspected, each collector probes a random switch of it every second: without that
observation, a dead rack in a zone without other traces would stand for the zone. A switch of a zone that is down is down at its own first failure. The verdict still states only the time that was observed.

In `zone-loss --scale 0.015`, one run, the dead switch wait p99 was 10.2 s with every gate zero. `TestDialsOfDeadSwitchesAndOfTheirReturnStayWithinTheCollectorsShare` has 1,500 dead switches. No run had 33,000.

## Options that were not built

- **Three fixed probers for a switch** would save nothing with three collectors, and with more would never ask the one collector that reaches it.
- **TCP keepalives** cost no message, but the kernel answers them for a frozen agent.
- **One standing connection for each switch, with relaying between collectors,** would bound the handshakes by the fleet. It saves at most 0.9 ms a trace and takes 570 MB for 40,600 switches (calculated).
  A cache of 4,096 idle connections would hit for a tenth of the hypervisors. So a trace between rarely traced hosts still costs their handshakes.

## Wrong guesses

- A heartbeat first counted as an answer. That would have hidden an agent that gets no requests, so it only postpones the probe.
- The dial that shows a collector not to be cut off went through the directory in order, and so through the dead zone, one switch a second. It now skips failed zones.

Without zone labels each switch still needs its own minute. At 1,000 dials a second, 20,000 awaited switches take 20 s to be found again after their return.
