# Backups, restores and refusals on the page were not audited

**Found by** an independent, model-run test of access control.

**Cause.** The administrative service wrote only an ordinary log line. The page calls the controller's methods directly, past the middleware that records refusals.

**Fix.** Every administrative request but the list of members gets an entry before it runs. The methods record their own refusals.

**Tests.** `TestRefusalOfADirectCallIsAudited`, and the reproducer.
