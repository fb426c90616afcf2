# A link that is dead for 4 s was not named if it recovered just after the sample

**Found by** an independent, model-run test of the verdicts. 0.2.0 named the link.

**Cause.** On a steady flow, its counts equal those of a link that starts to strip marks and to take 4 s. Only a later mark tells them apart, and the cap was spent before any hop gave a sign of loss.

**Fix.** The last hop reports a gap in its deliveries (`delivery_gap_count`). Near the end of a sample that starts a round. If all marks have since vanished on a link, each sampler keeps its last 3 until the late-arrival margin has passed.

**Test.** `TestOutageThatOutlastsTheSampleIsNamed`, and the reproducer.

**Cost.** Such a verdict comes up to 4 s later. The last hop has one timer for each trace, and a flow that pauses near the end of its sample causes up to 3 rounds.

**Failed attempt.** Setting `suspects_loss` did nothing if replies were traced: the hop had already given a false sign.

**Still open.** An outage that begins in about the last 1.5 s of the sample, or before a last hop of 0.2.0, leaves no mark to keep. Keeping marks in every trace would slow all healthy ones.
