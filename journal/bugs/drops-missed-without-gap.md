# The drop history was too low without a gap

**Found by** the project's own tests, and a model-run study of its dependencies.

**How it showed.** On one kernel the history lacked some drops of a shaper. It also omitted the reasons that the agent did not list, such as `SKB_GSO_SEG`.

**Cause.** That kernel skips tracing programs in some interrupts without counting that. The program ignored unlisted reasons.

**Fix.** The agent compares the drops that it has seen with the statistics of each qdisc, and an excess gives the gap `gap_missed_drops`. The missing reasons are listed, and an unknown one gives a gap. A skipped drop outside a qdisc still has no gap. See [the design](../freed-buffers.md).

**Test.** `TestOnlyAMissedDropRaisesTheExcessOfAQdisc`. `TestShapersThatQueue` requires exact counts and no gap on an emulated kernel.

**Cost.** One listing of the qdiscs, and one lookup for each interface, a second.
