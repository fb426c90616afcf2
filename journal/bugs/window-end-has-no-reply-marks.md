# No reply was marked in the last tenth of a window

**Found by** an independent, model-run check of clients' histories.

**How it showed.** With `--window 60s`, a denial of every reply from 55.5 s on gave `no_loss`, with replies marked until 51 to 54 s.

**Cause.** The forward sampler was granted 164 to 171 IDs, of which its rate allowed 150 in the window. The replies lacked the rest.

**Fix.** A sampler that shares the cap holds no more IDs than its rate limit can use in the rest of its window.

**Test.** `TestRepliesAreMarkedUntilTheWindowEnds`, and the reproducer.

**Cost.** None measured.

**Not checked.** The report also saw the replies' period end early after a migration of the destination.
