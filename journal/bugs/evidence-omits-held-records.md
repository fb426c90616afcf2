# Evidence could not show that a watermark had passed

**Found by** an independent check of the promises.

**How it showed.** Behind the compact mark, the sequence numbers of the evidence had holes for other traces' packets.

**Cause.** Only the records that the verdict used were listed.

**Fix.** `omitted_sequences` has the others, and `verify` and each controller require that they cover the watermark together with the gaps.

**Test.** `TestEvidenceMustListEachRecordBeforeAWatermark`.

**Cost.** A few bytes for each run of such records.
