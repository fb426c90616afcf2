# OIDC signing keys were accepted over plain HTTP after a redirect

**Found by** an independent, model-run test of access control.

**Cause.** Only the first URL was checked.

**Fix.** The client follows only redirects to HTTPS, for the discovery document too. A lead beside it was true: `email_verified` of `"False"` or `0` passed. If present, it must be true.

**Tests.** `TestOIDCFollowsOnlyRedirectsToHTTPS`, `TestOIDCChecksClaims`, and the reproducer.
