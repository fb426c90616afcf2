# Lists of incidents were cut without a notice

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** 62 incidents gave 50 rows on the page and 20 on the command line. `--limit 0` gave 50.

**Cause.** The clients showed whatever the limit let through.

**Fix.** The page asks for the maximum, 1,000. The command line asks for one row more than it prints. Both say when rows are, or may be, left out, as does `status` for unreachable switches.

**Test.** `TestIncidentsAreWholeOrSayThatTheyAreNot`, `TestListsSayWhatTheyLeaveOut`.

**Cost.** None measured.
