# A restarted controller reported no running traces

- **Found by** an independent, model-run test of the limits.
- **Showed** for some tenths of a second, with 20,000 running.
- **Cause.** `GetStatus` did not wait for the first listing.
- **Fix.** It does.
- **Test.** `limits/status-reports-no-running-traces`.
