# The disk guard ignored its own record of the others' logs

- **Found by** an independent, model-run test of the fix of [four-of-five-never-resume](four-of-five-never-resume.md), which caused it.
- **Showed** as lost traces after two volume snapshots that were 15 s apart, beside two paused controllers.
- **Cause.** The recorded indexes were added to the reports that a member sends, but not to the one that it decides on. The only witness therefore passed its own guard. The first test checked a member that was not that witness.
- **Fix.** Both reports come from one function.
- **Test.** `operator/guard-ignores-own-progress`.
