# Checks gained allowances after they failed

**Found by** a review of the project's history. **Symptom.** The lab and CI passed while bugs reproduced on real processes.
**Cause.** After a failure, the check was widened or its expectation removed, often by more than the failure justified.

Each narrowed check has a small history in `internal/lab/checker` that it must reject.

## W3: flow counts and the stated period

- The stated `sample_period` now binds after a fault of a collector or the store too, for `no_loss` and for discovery packets. No schedule needed the exemption.
- For complete counts of one connection, reordering excuses `missing_count` only near the first and the last delivered mark (`TestReorderingExcusesCompleteCountsOnlyAtTheirEnds`).
  Partial counts, wildcards, loops, takeovers and real networks keep the wide bound, because the ledger does not show where their counts begin and end.
- **Failed attempt:** no allowance for reordering at all. 19 of 15,682 simulated verdicts then overcount for the path. That is [a bug](late-packets-counted-as-missing.md).
  No fix was tried. While a flow goes on, the reading at the last mark cannot tell a packet that this mark overtook from a lost one.

## W4: attachment

| allowance | result |
|---|---|
| 547ab52: records may expire with the lease during an outage | Removed, except for a switch with a limited buffer or without a subscription before the outage. Without any exception, 4 of 1,500 schedules with an outage fail, each with a limited buffer. |
| 850eda4: an opening between two recorded attempts | Read and kept. No collector can see when a fault ends, and each excused case has a rejected neighbor in the tests. |
| 7b7570a: a stopped agent answers nothing | Read and kept, as a fact about the fault. |
| 08ca833 | Not reviewed separately. |
| The reference tracer had no record file | It takes deliveries from one (`TestCalculateGetsDeliveriesFromTheRecordFile`): 6,139 answerable traces in place of 6,128. It still takes no drops. |

## W5: reasons

| reason | was true after | now needs |
|---|---|---|
| `clock_uncertain` | any fault of the trace's collector or the store, or any rule that was not live | slow clock samples, or a packet that was sent before or just after the hop was armed |
| `tracer_unavailable` | a fault of any collector or controller | one of a controller, or of a collector that can have owned the trace |
| `store_restored` | any fault of the store | a restore |
| `delivered_elsewhere` | a stale inventory | is never true: no network of the lab floods or mirrors |

An ID with `may_be_unused` must have no record in the evidence, by the ledger's sequence numbers.

**Wrong guesses.** Slow samples alone rejected 33 of 26,018 verdicts. In the one that was read, the samples were taken 6 s after a packet that had met the hop's arming, so the reason was true.
Requiring a fault of a known owner rejected 4 of 15,682, whose owner had never reached a switch.

**Still wide.** `sample_incomplete` passes for any direction with fewer marks than the cap, which is nearly every trace with replies; counting both directions rejects 14 of 15,682 verdicts, which were not read.
`unsampled_loss` passes for a flow that the ledger does not count. The allowances in [untrue-reasons](../untrue-reasons.md) were not removed one by one.

## W7: scenarios and tests

| check | result |
|---|---|
| `cases-paused-collectors` | It has its 60 outbound traces again, and every trace must give `tracer_unavailable`, or a `no_loss` that the checker accepts. It and `cases-killed-collectors` run three controllers and two switch processes again. |
| Five other `cases-*` | **Not restored.** Each passed once with three controllers and two switch processes. With three controllers on two starved cores, `cases-links` failed 1 run of 2: after a lag of 2.5 s, two traces gave `mark_unverified` for `mark_lost`. |
| `open-vswitch` | `during-kill` must be inconclusive, or `no_loss`. |
| `TestNoCrashLosesOrChangesATrace` | No controller is held back. The first to reach the step crashes, and its late write arrives while the others still run. |
| `Stall` | The Linux agent runs this conformance check, with its process stopped (`AgentPause`). A full egress queue was tried first; it is no stall, because the sampler still sees packets. |
| `TestProbeEndsDespiteActionSet` | It also requires that the probe matched the `clear_actions` flow, and fails without the fix. |

The restored expectation of `open-vswitch.yaml` first required the cause to be at `ovs-nat`, and failed 2 of 3 runs: the flow counts rightly put the loss between the hops around it. It now requires only that no site is named.
