# A trace was resolved from an inventory that lacked an acknowledged update

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** at a follower whose `fsync` took 50 ms: a trace of an address that had just moved watched the old VM, and gave `no_traffic`.
- **Cause.** A submission read the inventory without a quorum, and repeated that only after a refusal.
- **Fix.** It waits for a quorum round, which concurrent calls share, and which gives the revision of the inventory's last change.
- **Test.** `history/trace-resolved-from-stale-inventory`.
- **Cost.** One quorum round before each acknowledgement.
