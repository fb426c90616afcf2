# A sign-in or a cancellation was dropped without a notice

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** At a controller without a quorum, both said "Trying again." for ever. A cancellation after the session's end led to an empty form, and one without collectors changed nothing on the page.

**Cause.** Only a GET was repeated, the sign-in forgot the trace, and no page showed a pending cancellation.

**Fix.** A starting controller stores the token's cookie and redirects. A cancellation that is unavailable is repeated by the script. The trace's page and `cancel` say whether it is stored, took effect, came too late or was refused.

**Test.** `TestBrowserRepeatsASignInAndACancellationAfterAStart`, `TestBrowserReportsTheFateOfACancellation`, `TestCancelSaysWhatBecameOfTheRequest`.

**Cost.** None measured.
