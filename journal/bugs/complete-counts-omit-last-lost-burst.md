# Complete counts omitted the loss of a last burst

**Found by** an independent, model-run test of verdicts.

**Symptom.** The guests lost 105 of 238 packets, and complete counts allowed at most 70.

**Cause.** The verdict was due before the packets after the last mark could be called lost. They were in the entered count, and in no other.

**Fix.** Beside a counted loss, such packets are reported as lost or late if they exceed 2% of the flow.

**Tests.** The reproducer.

**Cost.** None measured.
