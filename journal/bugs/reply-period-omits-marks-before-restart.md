# The period of a wildcard's replies omitted the marks before a restart

**Found by** the audit, in `restarts-ahead`.

**How it showed.** The verdict counted 21 sampled replies in a period of 1 s, although the first was marked 7 s earlier.

**Cause.** The first epoch of their first hop had records but no report, so the origin seemed to have opened after the restart.

**Fix.** An origin with several epochs counts as open from its first mark.

**Test.** `TestPeriodOfRepliesIncludesTheMarksBeforeARestart`.
