# `member remove` was accepted while another controller lacked the archive

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A removal that began just before an empty controller started left one copy of the archive.

**Cause.** The check ran once, before etcd had accepted the change, and ignored a controller that had not reported.

**Fix.** It precedes each attempt, and a running controller without a report counts as fetching.

**Test.** `TestAControllerWithoutAReportCountsAsFetching`, and `reproducers/operator/remove-while-fetching`.

**Cost.** A removal waits for a missing report for up to 8 s.
