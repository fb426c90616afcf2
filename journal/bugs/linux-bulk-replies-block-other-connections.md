# One bulk connection kept the replies of others from being marked

**Found by** an independent, model-run test of marking.

**How it showed.** About 720 denied replies had no mark.

**Cause.** A sampler kept its rate group's offer for packets that could not take it.

**Fix.** Turns and skips count only markable packets.

**Test.** `TestUnmarkablePacketsDoNotKeepTheOfferOfTheirRateGroup`, and `reproducers/marking/linux-bulk-replies-block-other-connections`.

**Cost.** None.
