# False compact marks on equal packets hid lost marks

**Found by** an independent, model-run test of real hosts.

**Symptom.** A link lost 30% of a stream of equal datagrams, and a later device set the outer TTL to 180. The verdict was `no_loss`.

**Cause.** Each lost mark was given the arrival of an unmarked neighbor.

**Fix.** If more equal packets arrive with the compact mark than left with it, and the sender also sent unmarked ones, no arrival is attributed. The reason is `mark_unverified`, and the advice names the TTL.

**Tests.** The reproducer. The checker accepts the reason only beside a fault that duplicates packets or gives false marks, and only then excuses the records that were left out.

**Cost.** A link that duplicates equal packets is inconclusive too.

**Open.** If a lost mark's only equal, such as its retransmission, arrives with a false mark, there is no surplus, and the mark counts as delivered. None of four simulated traces of that case gave `no_loss`.
