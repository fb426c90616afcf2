# An outage extended the attachment period, but not the records

**Found by** an independent, model-run check of clients' histories.

**Symptom.** After an outage of all collectors over the end of the period, 0 of 240 late records were attached.

**Cause.** Agents kept records beyond their lease only for a trace without a verdict. A collector that was paused, and not replaced, did not extend the period at all.

**Fix.** Agents keep the records of every lease that ends without a release, and each outage extends a running period.

**Tests.** `TestPauseOfTheCollectorExtendsTheAttachmentPeriod` failed without the fix. The reproducer is `history/outage-outlasts-attachment-lease`.
