# `since` and `until` were compared in microseconds

**Found by** an independent, model-run check of clients' histories.

**Symptom.** Polling with `since` one nanosecond after the last trace returned that trace again.

**Cause.** The index has microseconds, and submission times and bounds had nanoseconds.

**Fix.** New submission times are whole microseconds, and each page is filtered by the exact times.

**Attempts.** Rounding both bounds up would omit a trace of an earlier release from a list `since` its own time.

**Tests.** The reproducer `history/list-times-truncated`.
