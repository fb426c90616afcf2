# The incidents did not say when they were read

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** An open page said "no answer for 7 s" 20 s after the router's return.

**Cause.** The page is static, and had no time.

**Fix.** The page and each provisional row state the time of the reading.

**Test.** `TestIncidentsStateWhenTheyWereRead`.

**Cost.** None measured.
