# A sign-in with an oversized token was not audited

**Found by** an independent, model-run reading of the code.

**Cause.** The page refused the size before it called the authenticator, which records failures.

**Fix.** The authenticator is called first.

**Test.** `TestLongestTokenFitsTheCookiesAndALongerOneIsRefused`.
