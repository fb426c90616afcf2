# A link that failed completely was not named if it had reordered packets

**Found by** an independent, model-run test of the verdicts.

**How it showed.** Over 1,000 packets in a row were lost, and the verdict was `mark_unverified`.

**Cause.** Silence allowed no arrival after the last mark that crossed, and that mark had overtaken a few packets.

**Fix.** The marks after it are lost if no more packets arrived than were under way before the first, and at most a tenth. The exact test of the link's counts also suffices where the thresholds did not.

**Test.** `TestLossyLinkIsNamed`, and the reproducer.

**Cost.** None measured.
