# `no_loss` while one of 12 backends denied all its replies

**Found by** an independent, model-run test of recorded histories.

**How it showed.** Forward marks reached 12 backends and replies were marked at 6 to 9. 12 of 32 traces said `no_loss`.

**Cause.** The backends that were found first got all IDs of the replies, and an origin without a mark passed as sampled once the cap was used.

**Fix.** Each backend holds only the IDs for its next second. The share of the deliveries at backends with too few marks withholds `no_loss`, and the period of the replies covers only the time in which the backends watched together.

**Test.** `TestWildcardOverRoutersNATAndBackendsGetsItsSite`, and the reproducer.

**Cost.** A simulated trace over 20 backends makes about 100 grants, and leaves some IDs unused at the backends.

**Failed attempts.** Holding at least 3 IDs for 1.5 s left up to 80 of 300 unused. Keeping a reserve from every origin until the forward sample had ended left 5 to 10% of the replies unmarkable, and healthy flows inconclusive.
