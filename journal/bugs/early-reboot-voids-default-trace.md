# A reboot a third of the way into a trace gave `hop_restarted`

**Found by** an independent, model-run check of clients' histories.

**How it showed.** The first or last hop of a healthy flow rebooted 1.3 to 1.9 s into a sample of 5 s.

**Cause.** With both directions, 261 of 300 IDs were granted after 1.1 s, so the reboot voided IDs that are not provisional. The new sampler also waited 0.5 s for IDs that a reboot cannot return.

**Fix.** No round of grants passes from the provisional IDs into the last 66. A rebooted sampler gets its grant at once, and the sample begins again if the pause is still too long.

**Test.** `TestEarlyRebootOfAnEndHopGivesNoLoss`, and the reproducer.

**Wrong guess.** Keeping the IDs back was not enough: 19 of 20 simulated traces stayed `hop_restarted` because of the pause.
