# `unsampled_loss` and `mark_lost` for packets that were only late

**Found by** the project's simulation.

**How it showed.** `unsampled_loss` on a link that only delayed packets, and `mark_lost` on one that lost them.

**Cause.** A first mark that was overtaken gave a deficit, also when uncertain clocks hid its delay. A late unmarked packet was taken for a stripped mark.

**Fix.** A late first mark discounts every packet that may have overtaken it, and counts call no packet lost unless the delays of their end marks are known. Arrivals that make up for a recent deficit do not show stripping.

**Test.** `TestSavedSchedules` (`unsampled-loss-1`, `-2`, `mark-lost-1`), and `TestRegressions/late-first-mark-on-uncertain-clocks`.

A last mark that takes 20 to 100 ms can be overtaken too, so a deficit after it counts as lost only beyond what the flow sends in that time (`TestRegressions/last-mark-is-overtaken`).

**Cost.** With very uncertain clocks, counted loss is `sample_incomplete`.

**Failed attempts.** All three schedules passed by chance once the first mark came earlier. Other seeds showed that the causes were still there.

**Overflows and jitter.** A loop through an overflowing receiver, and a lossy link with a second of jitter, also gave the counts of stripping. Their reason is now `mark_unverified`, if the receiver discarded
packets when the first mark vanished, or if marks take over 100 ms and no prompt anchor shows a stripped one. `TestSavedSchedules/untrue-mark-lost` shows it. With jitter, 1 of 201 seeds still gives `mark_lost`, where 45 did:
`TestSavedSchedules/untrue-mark-lost-with-jitter`.
