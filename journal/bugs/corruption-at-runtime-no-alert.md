# A corruption under a running controller raised no alert

- **Found by** an independent, model-run test of the operator's tools.
- **Cause.** The controller counted it in memory and exited before the next scrape.
- **Fix.** A start that finds the database set aside counts it again. The alert also fires for a count in a process that is under an hour old, because a second corruption leaves the series at 1.
- **Test.** The reproducer, and the last case of `packaging/alerts_test.yaml`.
