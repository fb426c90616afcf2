# A caller without a role could not sign out

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** After a sign-in with an OIDC token that maps to no role, every page was refused until the cookie was deleted.

**Cause.** The header was shown only for a caller with a role.

**Fix.** It is shown for every authenticated caller.

**Test.** `TestCallerWithoutARoleCanSignOut`.

**Cost.** None measured.
