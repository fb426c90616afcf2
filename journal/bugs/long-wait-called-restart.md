# `hop_restarted` names a restart that was too early to matter

**Found by** the lab's checker, in 2 of 4,724 traces of a shortened `zone-loss` on 3 saturated cores.

**How it showed.** A router had restarted 10 s before the trace, and a packet with the compact mark then waited over 16 s in the next hop. The verdict gave the restart as the reason for that packet.

**Cause.** A record gives a wait only within a factor of 2, so the packet might have reached the hop within 5 s of the restart. The doubt is right, but the wait causes it.

**Fix.** If the least wait is 1 s or more, and would put the packet after the restart's 5 s, the reason is `hop_stalled` at the receiver.

**Test.** `TestLongWaitAndNotAnEarlyRestartIsTheReasonForDoubtfulArrivals`.
