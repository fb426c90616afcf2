# A collector's short pause was given as the reason for a later stall

**Found by** an independent, model-run check of clients' histories.

**Symptom.** One of two collectors was paused for 6 s. 28 s later, 7 of 16 verdicts were `tracer_unavailable`, in place of the router that had stalled since.

**Cause.** The latest outage, however old, explained every report that was due within 6 s of the verdict. For a group of packets that was the due time of the last.

**Fix.** The due time of the group's first packet counts. A collector that resumes with its traces still records its pause in the evidence, although another may have served them.

**Attempts.** Subtracting the controllers' served periods from a pause was rejected: they show that some collector was live, and not that it drove this trace.

**Tests.** The reproducer `history/paused-collector-reports-false-outage`.
