# Records of unmarked packets were attached to a trace

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A device gave a stream of equal datagrams an outer TTL of 180. About 100 records of packets that were never marked were attached.

**Cause.** After the verdict, any visit joined the nearest leave with its key.

**Fix.** After the verdict, a visit of a stream, which has 8 or more equal marked packets, joins only a leave without an arrival, or a prompt one. If the link has had more such arrivals than leaves, none is attached. Any other packet gets at most 8 late arrivals. Two earlier attempts still attached the visits that the verdict had left out, and those that joined just after it. A third took every retransmission for a stream, and left its duplicates unattached.

**Test.** `leads/k29-unmarked-packets-attached-as-late-records`.

**Cost.** A late duplicate in such a stream is not attached. A false mark on a retransmission cannot be told from a duplicate, and still is.
