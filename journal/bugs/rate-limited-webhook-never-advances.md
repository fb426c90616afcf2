# A rate-limited webhook never got later verdicts

- **Found by** an independent, model-run test of the limits.
- **Showed** after 200 verdicts at one request a second: 99 were never sent.
- **Cause.** That of [webhook-stuck-at-rate-limit](webhook-stuck-at-rate-limit.md).
- **Fix.** The same.
- **Test.** `limits/rate-limited-webhook-never-advances`.
