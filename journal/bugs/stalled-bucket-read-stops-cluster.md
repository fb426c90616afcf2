# A stalled response of the bucket stopped every index

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three seconds of responses that stopped before their last byte made all controllers refuse traces for 4.5 minutes.

**Cause.** A read had no timeout but that of the indexer's step, 5 minutes.

**Fix.** A read of the bucket or of another controller ends after 15 s, and a second for each 128 KiB.

**Test.** `TestAStalledResponseEnds`, and `reproducers/operator/stalled-bucket-read-stops-cluster`.
