# The denial of an idle flow's first replies could give `no_loss`

**Found by** an independent, model-run test of the fixes for replies.

**Symptom.** On OVN an ACL denied replies 2 to 4 of 20, and 3 of 15 traces gave `no_loss`. 6b02e00 marked all 20 and named the ACL in 10 of 10.

**Cause.** A delivery's record waits for the port's name. The collector saw the first reply's mark before any delivery, took it for [a packet that precedes the requests](predicted-sampler-spends-reply-cap.md), and stopped the predicted sampler.
No premise counted the replies that passed while no sampler was open, so slow arming had the same effect.

**Fix.** The premise `FirstRepliesCovered` applies the limits for uncovered packets to the replies of requests that were delivered before an origin was open, and to those that matched before the first mark.
It exempts a flow that [was running before the trace](slow-arming-voids-healthy-replies.md), because both periods are then arbitrary sections of it.

The predicted sampler is no longer stopped. The Linux agent's egress program notes each marked packet for a port, and the sampler matches only after one. At any other agent it gets no second ID until a delivery is reported.

**Attempts.** Keeping the predicted sampler once a request has matched gave 3 denials and 2 inconclusive verdicts in one run on one core. The status of the request's switch can come late too.

**Tests.** `TestRepliesThatPassBeforeTheyCanBeMarkedWithholdNoLoss`, and `connectors/ovn-early-replies-not-marked`, which now pauses the southbound database to hold the record.

**Cost.** Of the answerable traces in 3,000 schedules with `--situation any`, 80.3% are conclusive instead of 80.5%. A healthy flow that begins during its trace is inconclusive if its replies are not predicted and their sampler takes seconds to install. The Linux agent has one more table, of 65,536 entries.
