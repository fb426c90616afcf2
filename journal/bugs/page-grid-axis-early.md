# The grid's axis was up to 3 s early

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** A column was labelled with the start of its period.

**Cause.** A verdict has only the period in which a packet was marked.

**Fix.** The label is that whole period.

**Test.** `TestGridAxisGivesTheWholePeriodOfAColumn`.

**Cost.** None measured.
