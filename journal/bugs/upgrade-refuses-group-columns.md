# Inventory files with a column such as `security_group` were refused

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** for files that 0.3.0 imported: each such column "resembles failover_group".
- **Cause.** One shared word of two counted as a resemblance.
- **Fix.** The word "group" alone does not.
- **Test.** `operator/upgrade-refuses-group-columns`.
