# A gateway that the inventory lacks dropped half of a flow with `no_loss`

**Found by** an independent, model-run test of the clients.

**Cause.** Packets from outside are marked and counted only at the listed gateways.

**Not fixed.** A packet that an unlisted gateway drops passes no switch that the trace knows, so the evidence equals that of a healthy flow with fewer clients. Counting at the destination would show only an unlisted gateway that forwards.
Watching every gateway of the fleet would take hundreds of sessions for each trace, and a routed address does not identify its tenant there. The headline now names the gateways that it covers.

**Tests.** `TestSummaryNamesTheFirstHopsThatTheInventoryChose`. The reproducer is expected to fail.
