# `missing_count` included late packets although nothing was lost

**Found by** the project's audit.

**Cause.** A packet that the last mark has overtaken is missing when that mark arrives. The evidence knew which packets may only be late, but the verdict did not say so.

**Fix.** If every mark was delivered and all missing packets may be late, they are in `lost_or_late_count`, and the counts are partial. They withhold `no_loss` as before, and the next step still points to them.

**Test.** `TestLatePacketsAreNotCountedAsMissing`.

**Rejected.** Later readings do not settle it: on such a link some other packet is usually under way.

**Still open.** Beside a real loss, or an unproven mark, `missing_count` can still include a few late packets. Leaving out the last second of every loss would make nearly all counts of a lossy path partial.
`TestSavedSchedules/late-packets-beside-a-loss` shows it.
