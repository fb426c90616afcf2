# The traces of an incident did not name its site

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** Each row named only a larger loss at another switch.

**Cause.** A finding has only the major groups.

**Fix.** The incident's link filters by its switch, and a list that is filtered by a switch has every group that names it.

**Test.** `TestTracesOfAnIncidentNameItsSite`.

**Cost.** None measured.
