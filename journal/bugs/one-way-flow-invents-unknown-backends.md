# A one-way stream made replies seem to come from unknown backends

**Found by** an independent, model-run test of verdicts.

**Symptom.** A healthy VM gave `sample_incomplete`: 76% of the replies were said to be from backends without a marked request.

**Cause.** The replies per request of the watched connections were applied to all requests, and the one-way stream dominated that ratio.

**Fix.** Replies that an origin has counted at its port are not from an unknown backend. Weighing each origin by its marked deliveries was tried first, and left 11% from the noise of 208 marks.

**Tests.** The reproducer.

**Cost.** None measured.
