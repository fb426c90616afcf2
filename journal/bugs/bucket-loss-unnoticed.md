# Objects that a bucket had lost were noticed only by a read

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** After an object was removed or truncated, the status showed no lost segment.

**Cause.** Disks are compared with the manifest and scrubbed. The sweep of a bucket looked only for surplus objects.

**Fix.** The sweep reads the directory of each segment that its listing lacks or has with another size, which reports the loss as any read does. It makes no further request while the bucket is whole. Corruption that keeps the size is still found only by a read: a scrub would download the whole archive.

**Tests.** `TestObjectThatTheBucketLostIsReportedWithoutARead`.
