# Each change of owner started the attachment period again

**Found by** an independent, model-run check of recorded histories.

**Symptom.** Rules stayed on healthy switches for a further period after each restart of a collector.

**Cause.** The verdict's time was not in the stored state.

**Fix.** The verdict is stored with `verdict_age`. A later owner continues that period, lengthened by the outages since. One that starts around its end gets up to 5 s to fetch records. A state without the field counts from its last write.

**Cost.** None measured.

**Tests.** `TestOnlyAnOutageExtendsTheAttachmentPeriod`, and the reproducer.
