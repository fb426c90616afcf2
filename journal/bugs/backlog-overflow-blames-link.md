# A host's full receive backlog was blamed on the link

**Found by** an independent, model-run test of real hosts.

**How it showed.** With RPS and an overloaded CPU, the verdict named the link, while `hoptrace drops` showed the full queue.

**Cause.** The kernel drops such a packet before the tc program, so it had no arrival.

**Fix.** A program at `kfree_skb` counts and fingerprints it, and reports the arrival and the drop of a marked one. One that it cannot parse is a gap. The verdict names the host's receive queue.

**Test.** `hosts/backlog-overflow-blames-link`.

**Cost.** One more program at that tracepoint, which returns at once for any other reason. That was not measured.
