# With two gateways, a short inbound flow was never marked

**Found by** an independent, model-run test of verdicts.

**How it showed.** A denied burst of 40 packets gave `sample_incomplete` with 40 matched and 0 marked.

**Cause.** A gateway got its first ID only after a packet had matched there.

**Fix.** Each first hop holds one ID in advance. An idle one is stopped when the others have used theirs, and counts as having watched the whole sample.

**Test.** `burst-at-one-of-two-gateways.txt`, `wildcard-beside-an-idle-gateway.txt`, and the reproducer.

**Cost.** Each idle gateway leaves one ID of the cap unused. A cap with fewer than 8 IDs for each further first hop therefore gets none in advance.
