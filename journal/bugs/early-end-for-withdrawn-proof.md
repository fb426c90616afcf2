# A trace ended early for a loss that its verdict did not name

**Found by** the audit's check `early_ends`, in [5 of 8 runs](audit-and-simulation-failures.md).

**How it showed.** `end_cause` was `lasting_loss` or `total_loss`, the outcome was `hop_restarted` or `mark_unverified`, and most of the cap was unused.

**Cause.** Marking stopped for good on a proof that is not final. A new owner has no watermark of an epoch that has ended, and a standby can restart before it is cleared.
Without any restart, later counts can also withdraw the proof of a slightly lossy link: 2 of the 3 failures in one run.

**Fix.** If nothing more is to be waited for and no loss is proven, marking resumes. One write clears `stop_cause`, adds an origin for each that was cut short, and sets `withdrawn_origin_count`, which keeps the old ones
stopped under any owner. The evidence has `has_resumed_marking`, which rules out `no_loss`. Near the deadline, the trace ends with `deadline_reached`.

**Wrong guesses,** shown by random faults around the stop. The first version resumed only origins with records, and a reboot can destroy all. It also relied on the stopped origins to rule out `no_loss`, but one without
records passes for an idle gateway, and a used cap excuses any. A link that had recovered then gave `no_loss`.

**Rejected.** Storing each premise before the stop would cover restarts, but not counts that change. Pausing until the proof is final leaves the same race between the stop and the verdict.

**Cost.** Such a trace lasts up to its window, and its marks have a gap of about 5 s.

**Tests.** `TestMarkingResumesIfTheProofOfAnEarlyEndIsWithdrawn` and `TestResumedTraceNeverGivesNoLoss`. The simulation shows the bug if a collector's crash coincides with restarts of all agents.
