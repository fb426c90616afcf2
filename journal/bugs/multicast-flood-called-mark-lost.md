# A flood to a VXLAN multicast group was called a removed mark

**Found by** an independent, model-run test of real hosts.

**How it showed.** `hoptrace check` passed, and a flooded flow was `mark_lost` with the advice to find a middlebox.

**Cause.** Only packets for a peer get a mark, and neither the check nor the advice knew of groups.

**Fix.** The check reports the group as a limitation. The lead says that the sender flooded the packets to it, and points to its forwarding database.

**Test.** `reports/multicast-flood-called-mark-lost`, with a lossy and a healthy flow.

**Cost.** One more listing of the interfaces in each refresh.
