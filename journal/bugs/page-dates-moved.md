# A search moved a date to the past without saying so

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** On 8 January, Until `31 Jan` or `23:59` gave "No traces.". `today 10:00-12:00` was read as an offset, `3M` as minutes, and a row's printed time excluded that row.

**Cause.** Both bounds took the latest past occurrence, and the result was not shown.

**Fix.** Until takes the nearest date and today's time, and includes a whole second. Both clients print the range. The two ambiguous forms are refused.

**Test.** `TestUntilIsNotMovedIntoThePast`, `TestAmbiguousTimesAreRefused`, `TestListsSayWhatTheyLeaveOut`.

**Cost.** None measured.
