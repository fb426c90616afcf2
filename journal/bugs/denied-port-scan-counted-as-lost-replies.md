# A denied port scan counted as lost replies

**Found by** an independent, model-run test of verdicts.

**How it showed.** A healthy VM's trace was `unsampled_loss` while its security group denied 2 packets a second from a scanner.

**Cause.** The counter for `0.0.0.0/0 -> VM` matches every packet to the VM, and only counters behind a NAT were taken to be shared.

**Fix.** A tunnel's counter with a source prefix is shared too. What it misses steers the marking, and is not stated as the flow's loss.

**Test.** `verdicts/denied-port-scan-counted-as-lost-replies`.

**Cost.** For such a wildcard, the counters of hops and links no longer locate a loss on connections that had no mark.
