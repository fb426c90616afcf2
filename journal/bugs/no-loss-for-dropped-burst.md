# `no_loss` for a burst of which a queue dropped three quarters

**Found by** an independent, model-run test of the verdicts.

**How it showed.** One packet of a burst of 100 was marked and delivered. The verdict said `no_loss`, while its own path showed 100 packets entering and 22 leaving.

**Cause.** Only the last hop's reading was awaited. The lossy hop's packets stayed overdue, which nothing read, and the path's deficit became mere uncertainty.

**Fix.** The path's balance keeps the deficit after its last mark as `unaccounted_count`. It withholds `no_loss`, and the overdue hops and links are awaited to locate it.

**Test.** `TestNoLossNeedsCoverage`, and the reproducer.

**Cost.** Such a trace waits for up to one more reading.

**Failed attempts.** Without a known end of marking each reading found new overdue packets, and the verdict waited for the deadline and said `records_incomplete`. The wait ends 7 s after the transit bound (`overdue-packets-without-an-end-of-marking`).
