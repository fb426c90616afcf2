# `--since 23:00 --until 23:30` listed 24.5 hours

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** Each bound got its missing date by itself: since the latest past one, and until today's.

**Fix.** If both lack the date, or both the year, until is its first occurrence after since.

**Tests.** `TestUntilIsItsFirstOccurrenceAfterARecurringSince`, and the reproducer.
