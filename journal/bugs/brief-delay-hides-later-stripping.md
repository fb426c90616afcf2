# One delayed mark turned `mark_lost` into `mark_unverified`

**Found by** a run of `.ci/run` on a busy machine: three traces of `stripping-begins-later` in `cases-links.yaml`.

**Cause.** `mayImitateStripping` withheld the reason if any mark had taken over 100 ms, although the receiver counted the packets of 250 vanished marks. Late packets can stand in only for as many as were under way.

**Fix.** The counts after the last mark that crossed are compared a second time, as if every packet of the transit bound before it had arrived late. If they still show stripping, jitter does not withhold the reason.

**Tests.** `TestBriefDelayDoesNotHideLaterStripping` failed in 30 of its 40 schedules. `TestLinkThatFailsAfterJitterIsNotTakenForStripping` is the opposite case.

**Rejected.** Judging only the delays near the vanished marks: a delay in the second before them would still withhold the reason.
