# Two inconclusive reasons that the checker calls untrue

**Found by** campaigns of the simulation. Both are open, and expected to fail in `TestSavedSchedules`. No code was tried, for the reasons below.

**`duplicates-lost-at-two-hops`.** A switch duplicates a packet, its transmit queue drops one copy, and a later switch drops the other. The packet is `delivered_elsewhere`, with the detail that the copy for the destination is unknown.
A drop before a tunnel has no peer in its record, so the evidence equals that of a mirror whose copy for the destination is dropped by the queue. Naming either switch could blame a bystander.
The manual defines the reason to include this case, but its name suggests a delivery. A fix needs the peer in such a record, or a new reason.

**`records-incomplete-after-store-outage`.** 9 of 201 seeds fail. In the one that was read, marking ends 2.5 s before the deadline, and the records of a delayed link are fetched hop by hop.
The evidence closes 0.3 s after the watermark that shows two packets on their way to the next switch. That switch is named for `records_incomplete`, although it had nothing overdue.
The collector's copy of its records is incomplete, and no reason says that the deadline came first. A fix needs such a reason.
