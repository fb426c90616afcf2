# The timeline disagreed with the summary

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** Partial flow counts read as whole, and a span of 150 marks read "59 of 120".

**Cause.** The span's text ignored the coverage, and summed only the periods with loss.

**Fix.** The summary and the timeline share `describeFlowCounts`, and a span sums every period within its printed times.

**Test.** `TestTimelineSpanCountsItsCleanPeriodsAndNamesPartialCounts`.

**Cost.** None measured.
