# A rate-limited webhook never advanced

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** at one request a second: of 541 accepted events 453 were repeats, and 34 of 122 verdicts never came.
- **Cause.** One event that failed 8 times ended the lease, although others succeeded, and the next holder began the page again.
- **Fix.** The lease ends only after a minute without a success, the accepted events of a page are stored with the cursor, and one event at a time is repeated. `Retry-After` may be a date.
- **Test.** `history/webhook-stuck-at-rate-limit`, `TestDestinationWithARateLimitGetsEachEventOnce`.
- **Cost.** A second key in the write of each second.
