# `hoptrace-lab run retention` can exit 1 on three cores

- **Found by** one of two runs on three cores (seed 1809877368). Every gate was zero, and all 36,000 traces were conclusive.
- **Showed** as 225 retryable refusals outside the time that the lab allows for a fault, one of them with 5.1 MB used and 2.1 MB reserved of a quota of 8 MiB.
- **Cause.** In a recorded run with that seed, all 236 were 10 to 17 s after the restart of all controllers. Those needed 7 s to read their logs on the shared cores, and then admitted 976 waiting submissions at once, which reserved 16 MB. Each had passed the check of the quota before it waited for the controller's clock, while none counted as running.
- **Fix.** The quota is checked again when a submission is counted. `TestSubmissionsThatWaitTogetherKeepTheQuota` got 200 traces without it, where 108 fit.
- **Open.** The next run exited 0, but its controllers were back after 3 s, and still admitted 534 in one second, because each counts only the others' committed traces. This quota holds about 300 at a time and a refusal asks for 5 s, so a long restart can still leave refusals after the lab's 10 s.
