# A healthy flow over a slow link was sometimes inconclusive

**Found by** `TestEveryInterfaceAnswersTicketsThatNeedOptions`, which failed now and then on a busy machine.

**Symptom.** With 6 s of latency and all 300 marks delivered, 2% of the flow could not be marked.

**Cause.** On a silent link, marking paused after 44 marks until its counters could prove a loss, to keep 22 marks for later. That took about 0.22 s, close to the 2.3% that 300 marks allow. Why the counts did not cover the pause in those runs was not examined.

**Fix.** A sample pauses only when just those 22 marks are left of its share.

**Tests.** `TestSlowLinkDoesNotPauseALargeSample`.
