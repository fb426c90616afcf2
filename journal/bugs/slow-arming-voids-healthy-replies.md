# Slow arming made the replies of healthy, running flows inconclusive

**Found by** an independent, model-run test of [the fix for unmarked first replies](ovn-early-replies-not-marked.md). No release has the bug.

**How it showed.** With a median arming delay of 1.5 s, 22 of 100 healthy flows with windows of 20 or 30 s were `sample_incomplete`.

**Cause.** The premise exempted a running flow only if the cap had ended its sample. The simulation's share of conclusive traces hid that, because few of its schedules have such a flow.

**Fix.** It applies only if the time before the first request is over twice the longest gap between later marks.

**Test.** `TestRunningFlowKeepsNoLossWhileItsRepliesArm`, and the reproducer.

**Limits.** A flow that begins within two of its own gaps counts as running. The period of its replies then leaves out the first ones.

**A second cause.** The first marked request counted for as many as any other, so a sample of under 10 marks was inconclusive without any arming delay. It now counts as one (`TestFirstMarkOfASmallSampleDoesNotWithholdNoLoss`).
