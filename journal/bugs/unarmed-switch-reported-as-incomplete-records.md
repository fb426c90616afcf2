# A switch that was not armed yet was said to have incomplete records

**Found by** a campaign of simulated fault schedules.

**Symptom.** Packets that vanished on a link gave `records_incomplete` at a healthy switch elsewhere. A dead link went unnamed if the destination's switch armed late.

**Cause.** A switch that may stand in for the receiver must have seen nothing. The destination's switch counted as one because it was an origin of replies, although that origin was only predicted and nothing had been delivered there. And for a real candidate that was not armed, the cause was dropped, which left the premise's default reason.

**Fix.** An unused prediction is no standby. A candidate that was not armed gives `hop_not_armed` with `addressed_switch_id`, whose wording says where the packets were sent. The checker accepts that only if the ledger shows the candidate unarmed for a packet that vanished before the addressed switch.

**Tests.** `TestSavedSchedules/predicted-origin-taken-for-standby` and `/unarmed-hop-after-reroute`.
