# A rerun on the page traced another VM after a sign-in

**Found by** an independent, model-run test of [a fix](rerun-picks-other-nic.md).

**How it showed.** The session ended while the rerun's form was open. After the sign-in, the form traced another tenant's VM and gave `no_traffic`.

**Cause.** The sign-in and starting pages kept the form's fields, but not the ID of the earlier trace.

**Fix.** They keep `rerun` too. `TestRerunFormKeepsItsTraceThroughASignIn` shows it.
