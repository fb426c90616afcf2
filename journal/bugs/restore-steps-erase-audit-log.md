# The steps of a restore erased the audit log

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** with the path of the example configuration.
- **Cause.** That path was in the data directory, which the steps empty.
- **Fix.** The example has `/var/log/hoptrace`, which the unit creates, and the steps exempt an audit log.
- **Test.** `operator/restore-steps-erase-audit-log`.
