# An outage during an upload was called an MTU black hole

**Found by** an independent, model-run test of verdicts.

**How it showed.** A link lost everything for 2 s, in which only large packets were sent. The verdict advised raising the MTU.

**Cause.** The lost packets were taken as independent, although they were one run.

**Fix.** A smaller packet must have passed between two lost ones.

**Test.** `TestLossFollowsSizeOnlyIfSmallerPacketsPassedTheSiteMeanwhile` and `leads/outage-during-upload-called-mtu-black-hole`.

**Cost.** A black hole that met no small packet after the first large one is reported as a plain loss, with both sizes in the path.
