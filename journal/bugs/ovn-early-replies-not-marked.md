# On OVN, the denial of an idle flow's first replies can give `no_loss`

**Found by** an independent, model-run test of the fixes for replies.

**Symptom.** An ACL denied replies 2 to 4 of 20, and 3 of 15 traces gave `no_loss`. 6b02e00 marked all 20 and named the ACL in 10 of 10.

**Cause.** Not confirmed. A delivery's record waits for the port's name, so the collector may see the first reply's mark before any delivery, and stop the predicted sampler. The gap until its replacement has IDs does not always withhold `no_loss`.

**Fix.** None yet.

**Attempts.** Keeping the predicted sampler once a request has matched gave 3 denials and 2 inconclusive verdicts in one run, and the traces that were read still had under 20 reply marks. That run had one core, so it proves little either way.

**Tests.** The reproducer `connectors/ovn-early-replies-not-marked`, which shows the bug by chance.
