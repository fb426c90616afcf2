# `--wait-for-loss` spent its cap after a short loss

**Found by** an independent, model-run test of the verdicts.

**How it showed.** After an outage of 0.5 s the trace ended at 21 s, named no site, and said that it had waited for 600 s.

**Cause.** Counts show a short outage when it is over. The full rate then ran for 5 s, which is the whole cap. The next step did not read `sample_limit`.

**Fix.** The full rate ends 2 s after the counts last rose, and once the marks exceed half of the cap plus its share of the elapsed window. The next step says what ended the wait.

**Test.** `TestWaitForLossKeepsMarksForLaterOutages`, and the reproducer, whose three traces named the router after 19, 262 and 358 s.

**Second fix.** The reproducer sometimes took its whole window, and 4 of 36 simulated traces still used their cap without a site, one after 51 s. Each later outage started the full rate for the one or two spare marks,
and no status ended it in time. Now the samplers are polled at the full rate, it needs the spare marks for 1 s, and a direction with counted loss spreads the rest over the window. 89 of 90 traces name the
router (`TestWaitForLossNamesShortRecurringOutages`).

**Cost.** A trace of a loss too rare for marks waits for its whole window.

**Failed attempts.** Ending as soon as the spare marks were used cut a small trace off 2 s into an outage. It waits for 5 s from the first lost mark.
