# The form ignored, hid or lost input

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** `?probe=1&direction=Forward` was ignored. After Back, a restored cap applied in a closed section. `vm-3/eth0` with the NIC `eth0` was refused. The sign-in dropped a query with `//`, and `/sign-in` was no page. A paste of 58 KB lost the form. In a batch, a rate of `1.000` was read as 1, and `list ID` ignored its filters silently.

**Cause.** Each was a case that its code did not consider.

**Fix.** The query is parsed as a submission is. The script opens the section, and stops a form that is too large. The controller accepts a NIC in both fields. Only the path is checked for `//`. `1.000` is refused, and `list` prints a notice.

**Test.** `TestQueryFillsTheChoicesOfTheForm`, `TestBrowserHidesAndLosesNoInput`, `TestNICMayBeNamedInBothFields`, `TestSignInLeadsToThePageThatWasAskedFor`, `TestCellsAreNotReadInPart`, `TestListsSayWhatTheyLeaveOut`.

**Cost.** None measured.
