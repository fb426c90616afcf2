# A paused OVN server held up every trace of a host

**Found by** a review of the Linux agent.

**How it showed.** While the southbound database was paused and a denied flow was traced, the trace of a healthy flow ended only at its deadline, with partial counts.

**Cause.** The goroutine that finishes drains also asked OVN about each drop, and waited over 60 s for an answer.

**Fix.** Another goroutine asks. Only the watermarks of traces with an unexplained drop wait for it. A short timeout was rejected, because a busy server would then void denials.

**Test.** `reproducers/connectors/paused-southbound-delays-watermarks`.

**Cost.** The record of such a drop is one round, 10 ms, later.
