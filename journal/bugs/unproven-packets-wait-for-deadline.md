# A trace without any outcome waited for its deadline

- **Found by** an independent, model-run review of users' reports.
- **Showed** on a Linux host whose packets left by no listed interface: the verdict took 287 s.
- **Cause.** That of [reply-reserve-holds-trace-until-deadline](reply-reserve-holds-trace-until-deadline.md).
- **Fix.** The same.
- **Test.** `reports/unproven-packets-wait-for-deadline`.
