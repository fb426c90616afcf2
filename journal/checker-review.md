# Review of every relaxation of the lab's checks

## Problem

The checker, the reference tracer, the simulation's generator and the scenarios were changed several times after a
test had failed. A wrong test may only be replaced by one as strict. This review, by a model that wrote none of those
changes, read their whole history and ruled on each one that accepts more than its predecessor.

Each check that was tightened has a test with a history that the earlier checker accepted.

## Gates

| change | ruling |
|---|---|
| The mark rate is measured from before the first mark's hook (8ca0fae). | Justified. The mark is made between the two clock readings, and only the first mark of an interval gets the allowance. A thread that is preempted after the hook can still bunch marks on the wire by that time. |
| A paused switch is exempt from the expiry of rules (6fa4dc5). | **Too lenient**: any pause disabled the check for good. The expiry now moves by the length of the pause. |
| A fault of a collector or the store excuses reasons, unreleased rules and handed-over records (first version, extended in 6fa4dc5). | **Too lenient**: a fault at any time until the end of the run counted, and `failover.yaml` kills every node at 170 s. It now counts for a reason only before the verdict, and for the rest only until the attachment period ends. |
| Two faults that cut off collectors exempt a hop's records (6fa4dc5). | **Too lenient**: they could be short and far apart. A record is now due if any interval between the faults allows a fetch. |
| A restart until the end of the attachment period exempts all records not handed over (first version). | **Too lenient** since records wait at the hops (e636404). They are now due if they could be fetched between the verdict and 5 s before the restart. |
| Records must be deliverable 10 s before the period ends (first version). | **Too lenient** for a period of 20 s. It is now 5 s. |
| An epoch that began unseen after a later restart is exempt (8457517). | Justified: nothing tells a collector that it exists. |
| A fetch from a hop that was cut off may start 5 s later (56e6771). | Justified by the connection timeout. |
| A hop that no stored record names is exempt if it was cut off, its collector failed, or it got packets only without their mark (6fa4dc5, c9bbcd8, a4ebfd2). | Justified. The first hop is always due and each stored record makes its neighbor due, so the exemption needs a predecessor's records to be lost first. |
| Overall `no_loss` needs only that no reply was marked (6fa4dc5). | Justified: no packet of the sample is lost or unproven, the reply direction's reason is still checked, and an omitted reply site is a miss. |
| A livelock is counted per second of virtual time (56e6771). | Justified: a run has a fixed length, and a trace that never ends fails another gate. |
| Judging in parts (5e59023). | No relaxation. The gate tests run in three parts. |

Four failed schedules (seeds 2329551, 2649234, 2749304, 4016163) were errors of the checker, which expected an answer on
a connection that had carried no request for more than 5 s, or relied on one message under random loss. The proposal was
to require room for a retry everywhere, which would have added 5 s to every margin. `reference.CanFetch` exempts only those two cases.

### Is the attachment gate empty?

No. The late records were deleted from recorded histories, together with their handovers after the verdict, and the
gate counted what it missed.

| run | late records | counted before | counted now |
|---|---|---|---|
| `late-records.yaml --scale 0.15` | 29,376 | 28,776 | 28,776 |
| `restarts.yaml` | 19,246 | 18,944 | 19,098 |
| `failover.yaml --scale 0.15` | 4,382 | 836 | 3,182 |

Wrong guess: that `held-past-deadline` attaches nothing, because a later hop clears the held one and the verdict comes
early. Its traces attached 600 and 1,200 records. Records that a restart destroys before the verdict are not late records;
leaving them at the hops can cost a miss, not a gate.

## Inconclusive reasons

| change | ruling |
|---|---|
| `hop_restarted` for an outage that began before the submission (6fa4dc5). | Justified. |
| `hop_not_armed` for a restarted hop, an origin without a sampler, or a confirmation that a fault withheld (6fa4dc5, 2435977, 8457517). | Justified. The last reads the product's own evidence, but only after such a fault. |
| `hop_not_armed` and `clock_uncertain` under any buffer limit (6fa4dc5, 658d23e). | **Too lenient**: only a limit in bytes can fill the trace table. |
| `mark_lost` and `mark_unverified` for a silent link (6fa4dc5, 56e6771). | **Too lenient**: after a collector's fault every link counted as silent. A packet must now have been lost on the link, or have arrived without its mark. `mark_lost` for a link that lost the sample and then recovered is untrue but cannot be detected, and stays accepted. |
| `no_traffic` of replies after any change of path (8457517). | **Too lenient**: replies before the change count again. |
| `records_incomplete` if two collectors subscribed (786cedb). | **Too lenient.** The ledger now has each batch's collector and the evidence names its driver, so only what that driver was sent counts. |
| A hop counts as cut off for 5 s after a fault (658d23e); a watermark must cover the end of a sampler that marked nothing (658d23e, 56e6771); an owner that failed before its first request (c9bbcd8). | Justified. |

## The reference tracer and misses

| change | ruling |
|---|---|
| A switch without an agent forwards no marks (7235d34). | Justified: only the agent writes the next hop's mark. |
| Traces of one flow take turns (7235d34). | Right in kind, **too lenient** in amount: a slow or refused trace took a full share. The reference now gets all that the others leave, and at least an equal share. |
| When arming ahead, the reference also waits for the standing rule (first version). | **Too lenient**: it paid the larger of two draws after a restart, and a refused standing rule made a trace unanswerable. It is now the same in both modes. |
| Any tracer fault excuses a short `no_loss` sample (first version). | **Too lenient**: repeated messages and clock offsets no longer do. |

On 6,000 schedules these moved the conclusive share from 91.41% to 91.16%. With the tighter checks, 120,000 schedules
(576,033 traces; 40,000 on the final version) and runs of the smoke, cases, late-records, restarts, rewrites and failover
scenarios, some scaled down, kept every gate at zero.

### The timer tracer

It gets the product's arrivals of records. Since e636404 those come in a few large batches, which a tracer built on a
timer would not use, so its count is partly our doing. The report now also has the count for hops that send at once. That
one omits reordered and lost messages, so the fair figure lies between the two.

| run | traces | on the product's arrivals | on streamed records |
|---|---|---|---|
| `late-records.yaml --scale 0.3` | 195 | 52 | 3 |
| `restarts.yaml` | 600 | 45 | 42 |
| `failover.yaml --scale 0.3` | 270 | 8 | 0 |
| `rewrites.yaml --scale 0.15` | 95 | 2 | 0 |

## Workloads

| change | ruling |
|---|---|
| The generator excludes a link that strips every mark and also loses packets (6fa4dc5). | **Not justified as a test repair: it hides wrong verdicts.** With stripping forced onto every lossy link, 4 of 3,000 schedules failed under partial loss and 53 under total loss. In the two that were shrunk, the link did lose packets, but the verdict also counted delivered ones. A count of zero over as few as two packets is taken as proof for the whole sample. The product is fixed and the exclusion is gone ([silent-links.md](silent-links.md)). |
| No duplication or fragmentation inside a loop (6fa4dc5, 8457517). | Justified: the packet count grows exponentially. |
| Half as many long traces, with smaller caps (2435977). | Acceptable: the `--full-size` series covers the default cap, and the test's minimum shares were raised later. |
| `cases.yaml`: a deadline of 60 s, and three refusal cases instead of one (2c7b852). | Justified. More traces are answerable, and the old expectation was wrong for a hop that a later one clears. |
| `open-vswitch.yaml`: `during-kill` has no expected outcome (98e2aad). | Justified: two outcomes are right, and the gate still rejects any blame. |
| `backlog.yaml` ends its hold at a count (1a57870); late records in the smoke and demo scenarios (dce8188, 604c048). | Stricter. |
| `headroom.yaml` has less skew and a shorter ramp, and its backlog is a separate scenario (37d3aee). | Easier, because of the stand-in switches' limits, and the file says so. Its figures do not hold for the reference load's skew, nor for a backlog during peak load. |

The other scenario files match their specified sizes, delays and faults. At full size `peak-failover.yaml` had 5,134 to
5,498 traces marking in each interval from 40 s to 220 s, and all its traces were answerable.

## The report

Every specified key is at the top level of `--report`, as a number, or as an object by outcome for `outcome_counts`.
Infinite waits are `null`. `peak_late_record_count` also counts records that no collector has asked for yet.

## A virtual-time limit

The limit of "late records of a middle hop" in `tracer_test.go` went from 33 s to 34 s when the wait for such records became 2 s after the last mark.
The test still fails a verdict that waits for the hop's 60 s, and the new wait is a stated constant, so the change is justified in kind. But it doubled the slack:
the wait is 33.454 s. The limit is now 33.5 s.

## Second review: the changes after 210f61b

Again by a model that wrote none of them. `audit/`, the reference tracer and the existing scenario files have no change.

### Restarts that keep the records

**Ruling: a real fix of the system for the stated failure, and also an easier test. The old test still fails.**

The failure is a hop that "restarted and lost its rules". The lab's `restart` still takes the rules, samplers, connections and epoch. A file that
outlives the process is a mechanism of the product, and a fault that erased it would be another fault. But the test had failed, and it passes partly
because its fault changed. The replacement is as strict only together with `reboots.yaml`, which differs from the old `restarts.yaml` in nothing but
`loses_records` and its description. So the 99% target is met for the restart of a process and **missed for a restart that loses the records**, and
neither figure may be quoted without the other. The switch faults of `cases`, `smoke` and `demo`, and half of the simulation's restarts, became easier in the same way.

The checks had not followed the fault:

| check | ruling |
|---|---|
| The attachment gate excused every record of a hop that restarted. | **Too lenient.** Kept records are now due 5 s after the restart, unless the agent has a buffer limit. With the collector's recovery disabled, the old gate failed 0 of 3,000 schedules and the new one 308. With recovery, 20,000 schedules and the runs below kept it at zero. |
| The reference tracer gets nothing from the file. | **Too lenient**, and not yet changed: a trace that only the file makes answerable cannot be a miss. `experiments/reference-with-record-file.patch` gives it the deliveries and unused IDs of an ended epoch. The target holds under it too. The patch also lengthens the reference's wait for a middle hop, which would lower the excess, so it needs more work. |
| Any restart excuses a short `no_loss` sample (unchanged). | It now hides something. After a restart of the first hop, the verdict accepts a third of the granted IDs as a full sample (`maxVoidGrantRatio`). The two runs of `restarts.yaml` had 10 and 18 `no_loss` verdicts on fewer than 240 of 300 packets, the smallest on 108; I did not trace each to its cause. Each states its sample, but that is not "the full cap or window". |

Single runs of 600 traces, on four cores of a busy machine:

| run | inconclusive | misses of answerable | with the patched reference |
|---|---|---|---|
| `restarts.yaml`, seed 9101, arming ahead | 15 | 1 of 543 (99.8%) | 2 of 554 (99.6%) |
| `restarts.yaml`, seed 9102, per-trace | 6 | 2 of 547 (99.6%) | 2 of 565 (99.6%) |
| `reboots.yaml`, seed 9101, arming ahead | 38 | 6 of 544 (98.9%) | |

The lab's `restart` closes the agent between two records. Only `kill_process` and the test of `agent/recordfile` can end it inside one.

### The other changes

| change | ruling |
|---|---|
| A watermark must pass the start of the first hop's hook, not the ledger's time after it (`HookDuration`). | Justified. The packet had reached the switch when the hook began, the duration is rounded down, and the watermark must still count the packet's record. It applies only to the marking hop. It has no test of its own. |
| A restart without a gap forwards marks through the closed agent until the next one runs. | Justified, and easier. The fault and the reference give that outage no length, so the instant without an agent was an artifact. `stop_agent` still strips marks for seconds. A real restart always takes time, so the gapless one is an ideal case. |
| The generator's smallest buffer is 1,100 bytes instead of 600. | Justified. An empty trace grew from 512 to 1,024 bytes, and both limits admit one trace and no record. At 600 no trace would be armed, and no gap tested. |
| Total loss on a link counts the ledger's 66 lost packets, not only the proven ones. | Justified. They passed the same earlier hops, so a second site would show as often. Each packet that the verdict blames is still checked. |
| A gap of the Open vSwitch agent is judged at its declared time. | Justified, since that agent numbers gaps late. The checker trusts the declared time, but the captures still decide each packet's fate. Four new cases test both sides. |
| The captures explain a reply that is dropped after the NAT lost its session. | Justified: it corrects the expected reason, not whether the packet was lost. |
| The Open vSwitch test runs at a raised priority; the browser tests have longer timeouts. | Acceptable. They shield the test from other tests, and the scenario and assertions are the same. |
| `TestSlowStoreGetsOneCopyOfEachWrite` counts only the copies within the injected latency. | Slightly more lenient, and justified: a later copy is right on a stalled machine, and the early copy that it guards against still fails it. |
| A store test accepts a finishing write that was applied by its other copy. | Justified: it then reads and compares the stored verdict. |
| 256 pending submissions instead of 128; 39 expired traces instead of 38; new GOGC values. | They follow constants and sizes of the product, and are exact as before. |
| Two removed tests, of a refusal that hides an acknowledgement and of oversized evidence. | Replaced in `submission_test.go` and `evidenceparts_test.go`. |
| `records_incomplete` is judged by the deciding driver; stripping links also lose packets; record limits in the simulation; more mutations; every bit of a mark is corrupted; lower virtual-time limits; total loss on a link needs a counter from before the packet. | Stricter. |

### A bug that the review found

A packet with more than 4,096 records gets no trail, and relied on the first hop's count to stay unproven. An ended epoch has no such count, so the
ID passed for unused: a dropped packet gave `no_loss`. The simulation cannot find it, because it excludes duplication inside a loop. The summary now
withholds the completeness of that epoch.

## Third review: the remaining changes to existing tests

By a model that wrote none of them, from the difference between 210f61b and e6824dd. No existing scenario file changed. None of these hides a failure.

| change | was the old test wrong? | ruling |
|---|---|---|
| `endsOnTotalLoss` counts the ledger's lost packets on a link. | Yes, since packets lost before a counter is live stay unproven. | Justified. The count comes from the ledger, the one site must be that link, and a site that lost any packet of the sample is still a miss. It decides only misses, never a gate. **Neither branch has a test.** |
| The counter cases of `TestDecide`. | Yes: it expected `dropped` from a counter that was armed 4 s after the packet. | Stricter. That history now must give `mark_unverified`, and there are cases for the arming time, the read time, the tuple and the direction. The removed case, arrivals after a reading of 0, has no successor with a counter that covers the packet. |
| `records_incomplete` is judged by the deciding driver. | Yes: any second collector excused it. | Stricter, with two accepted and two rejected histories. |
| `TestRefusalDoesNotHideAnAcknowledgement` moved from the client to the controller. | It tested the client's wait for an earlier attempt, which the controller's check replaced. | Stricter: real controllers, both orders, a lost reply, and a count of the stored traces. |
| 256 pending submissions instead of 128. | No; the product's limit changed. | As strict: exactly 256 are accepted and 20 refused. It now also requires a refusal without a read. |
| 39 and 78 expired traces instead of 38 and 76. | No; a stored trace became smaller. | As strict: the counts are exact, and the property, one removal for each excess, is unchanged. The number is taken from the product's output, as before. |
| An oversized bucket may be refused by `Finish`. | No; the import became a pipeline. | As strict in what it refuses and in the message. It no longer requires the refusal before the end of the upload, which no document promises. |
| `evidenceparts_test.go` replaces the test of oversized evidence. | Its expectation, evidence dropped above 1 MiB, was the defect. | Stricter: 3 MiB survive two concurrent drivers, a backup and a restore, and retention removes every part. The threshold of 70% is tested only from far above. |
| `SamplerRefused` expects `sampler_unsupported`. | No; the contract changed. | As strict. An agent that reports `sampler_refused` for this case passed before and fails now. |
| `TestReadsInFlightAreBounded` reserves its tag earlier, and blocks a second copy of the write. | Yes, on a stalled machine. | Slightly narrower, and justified. It no longer covers a write whose second copy answers first; that one does wait for a read. |
| `TestWritesResumeAfterQuotaIsExhausted` keeps 5 s of history instead of 1 s. | Yes: etcd panics if a compaction is due before its start. | Justified; the assertions are the same. A stall of 5 s would still cause that panic. |
| An NSH header of metadata type 1 is accepted. | Yes: its 8 bytes were invalid for another reason. | Justified. That header is still refused, and a complete one must give no mark. |
| `scheduler_test.go` is deleted. | Its code is gone. | Justified; `loop_test.go` tests the replacement. |
| The agent's TLS test, the flow table, the record list, the tracer's table and its network, the event log, seeded property tests, a virtual nanosecond between samplers. | | Stricter, or mechanical. |
| The tenant benchmark runs its processes in alternating slices. | Yes: it charged a whole CPU's rule changes to a third of one. | Justified, and **its figures are not comparable with the earlier ones**. It also arms ahead by default and gives a pinned process one processor, which together are worth 3 to 4 points; [tenant-traffic.md](tenant-traffic.md) reports both. The check that no packet is lost or altered remains. |
| `BenchmarkHooks` reuses 74 packets instead of copying one of 10,000. | It included a cache miss that a switch does not have. | Justified, and easier: some of the gain in nanoseconds is the benchmark's. |

## Fourth review: two replaced checks of the lab

The reviewer wrote neither check. Method: compare each with the one that it replaced, look for a history that breaks a promise and is accepted, and make it a test.

### The attachment gate (`checker/attachment.go`, `attempts.go`)

**Is it as strict as that of ae698d2?** Not literally: it rejects a subset, as [attachment.md](attachment.md) says. The question is whether a defect of the product can hide in
the difference. For the rule about attempts, none was found. For the rule about leases, one was, and it is fixed.

| part | finding |
|---|---|
| Openings between recorded attempts | Sound. Without a recorded attempt every instant is owed, so an idle collector is rejected. A request counts as asking for everything, so a wrong request is rejected too. |
| Blocked dials count as attempts, and are kept by switch, not by collector | Suspected: the dials of one collector that is cut off could excuse a second one that never asks. Wrong guess: a dial is recorded only under a partition from all collectors. |
| A blocked dial voids an earlier request | It excuses a collector that gives up a connection during a partition, but only if the opening also falls inside that dial's 5 s. Accepted. |
| `hasLeaseEnded` | **Too lenient.** A long outage around the deadline excused every record, also those that could have been fetched for the whole attachment period, long before it. With a verdict at 9 s, a period until 39 s and an outage from 45 to 92 s, 20 records that were never attached passed. Now the lease only lowers the due time to the deadline. The test is "beyond the lease, but after the period". 1,200 schedules of `--attachment-faults --situation collector_outage` and 1,500 of `--situation any` pass the stricter rule. |
| `isKnownOrigin` | Not in attachment.md. After a restore, a first hop that the verdict's own evidence omits is excused, so the product's output decides what is due. Narrow, and left. |
| 2.5 s and 100 ms | They are the product's retry intervals, not a promise of the manual. A product that polls more slowly fails, which errs on the strict side. |

### Flow counts under reordering (`vswitch/overtaking.go`, `checker/flow.go`)

The ledger counts a packet as *displaced* if it changes places with a marked one, and `missing_count` may include all of those. The reason is right: for a flow that
goes on, no counter can tell a packet that the last mark overtook from a lost one. `no_loss` and loss sites are judged without this allowance, so it excuses no false all-clear and no blame.

It is wider than its reason, in three ways:

1. Only packets that cross the **first or the last** anchor change a balance. The allowance takes those that cross any mark, of any trace of the flow, from 10 s before the submission until the
   verdict. On a link with 300 ms of jitter and 30 marks a second that is most packets, so `missing_count` is hardly checked there.
2. The path's allowance sums all hops, so one packet counts several times.
3. `unsampled_loss` passes as true for a flow that lost nothing. That is an untrue reason by the lab's own rule, and the report does not count how often it happens.

These were not changed. The audit covers them from outside: its allowance is the most packets that the delay faults hold at one time, and it accepts no `unsampled_loss` unless the guests lost 3 packets.
A narrower rule for the lab would keep the displaced packets by mark, and allow those of the first and the last mark of each run.

`countRerouted` allows every delivered packet once a flow has had two exit switches, so no `missing_count` of a hop or path is checked for such a flow. The audit has no such flow.

## Fifth review: two wider bounds on `missing_count`

A model that wrote neither change reviewed both, by reading. It ran no scenario and changed no code. The question: is a verdict that is false of the tenant's packets now accepted, which was rejected before?
**For both the answer is yes, in a narrow case, so neither is as strict as the check that it replaced.** The corrections below are open.

### Lost marked packets as a link's bound (`checker/flow.go`, adca383)

- **Sound:** each packet in `lostMarkCount` was sent on that link, lost there and never delivered. `max` counts none twice, and a link that lost nothing gets no allowance.
- **Too lenient:** `CountLostOnLink` takes the packets of `getCountSpan`, which ends 250 ms after the verdict is readable. `lostMarkCount` has no time limit. If a first hop still marks after that, for example because a partition
  kept the request to stop from it, later losses excuse an earlier overcount. With 3 packets lost before the verdict and 5 marked ones after it, a `missing_count` of 8 passes. The bound was 3.
- **The cause is unproven**, although the code's comment states it as a fact. The failure had 334 sent, 331 arrived and 4 marked packets lost. Collecting the two ends at different times explains that only if a packet that entered within the span
  was sent after the sender's counts were read. A fourth loss after the span gives the same numbers, and then the verdict overcounted. So does a lost later fragment, which the flow counts omit.
- **Correction:** count only packets whose `mark.time` is at most `readableTime`, and check the failed run's ledger against that rule.

### Displaced packets count for the previous hop or link (`realnet/counts.go`, 9eb4f68)

- **Sound for one hop or link.** The agent counts at tc ingress and at `net_dev_start_xmit` and `net_dev_xmit`, which all run after the capture of their interface. The captures cannot tell on which side of the hook two packets were reordered,
  so either position may be true. The allowance still needs an observed reordering with a marked packet. `no_loss` and loss sites do not use it.
- **Too lenient for sums.** The packet is stored as `Displaced` twice, and `countMissingCopies` adds all positions. One reordering on a link now lets the path and the timeline report 2 missing packets where the bound was 1.
  The unit test's captures, with 3 lost packets and 1 displaced, allow 5 instead of 4. `countFlowLossAt` doubles it too, for the whole path or a range that contains both positions. The stated reason does not cover this: the reordering happened at one position.
- **Correction:** store the second count as a separate kind that only the bounds of a single hop or link read.

`lostMarkCount` has since been limited to packets that were marked before the verdict. In the run that failed, marking had ended 267 s before it. The second correction is made too: the earlier
position has the action `possibly_displaced`, which a sum includes only for its last position.

## Sixth review: the audit's own changes since ae698d2

By a model that wrote neither the audit nor the product. Each allowance was removed, and 14 runs on idle 4-core VMs showed which of them a right product needs.

| change | ruling |
|---|---|
| `sample_size` accepts any sample with replies if the forward direction has a third of the cap. | **Too lenient, and it hid a defect:** the reply origins of a wildcard held IDs that they never used. Both directions together must now mark 80% of the cap, the lab's limit for a miss. That rejected 24 of 723 `no_loss` in one run. The old rule cannot return literally, because unused IDs now leave the grants. After a restart the old third applies, now of the cap itself. |
| An early end is excused by a third of the cap. | **Too lenient.** It uses the same rule. |
| Late guest packets excuse `hop_stalled`, an unreachable switch, and marks outside the period. | Right in kind: a starved switch does stall. **Too lenient**, because an injected pause of one switch made its flows late and so excused every accusation of any other. Lateness on a path with an injected stall no longer counts. No run on an idle VM used the allowance. |
| A mark may lie 1 s outside the sample's period. | **Not justified.** It is 0.3 s again. |
| Packets that the last mark overtook may count as missing. | Justified. Without it 3 to 15 of 2,000 directions failed in each `traffic` run, all on reordering flows, and no counter can tell those packets from lost ones. Sites, `unsampled_loss` and `no_loss` are judged without it. |
| Up to 4 unverified marks on a lossy link are no miss. | Weaker than ae698d2, and justified: naming that link is what blamed links that strip marks. |
| Any running trace may be listed under any switch. | **Too lenient.** The switch must be on its path and have a fault. |
| `peak` submits 130 traces a second instead of 80. | Stricter: the same 5,000 at once, with more writes. |
| The `traffic` runs have 6 switch processes instead of 2. | Not needed on an idle machine. They have 2 again. |

Five checks then followed deliberate changes of the product:

| change | what still holds |
|---|---|
| Provisional packets may leave the sample beyond the limit on discovery packets. | A switch of the path had a fault that unarms it, and 66 or a third of the marks follow. The new `replaced_packets` rejects one that the guests lost in the covered time. |
| Packets that searched for the path may precede the period. | Every other delivered packet lies in it. |
| Counts run while either direction marks, and until a collector can stop them. | Only for traces with replies, and only until the end of a fault that began by then. The verdict then counts a longer time than it states. |
| Unverified marks on a link with a proven loss do not make the outcome inconclusive. | Any other group does. |
| A window has ended 0.15 s before its length. | That is the tolerance of all other times. |

## Seventh review: the lab's checks after 0f5683d

The same reviewer read every change to the checker, the reference tracer, the generator and the scenarios as it landed.

| change | ruling |
|---|---|
| Provisional packets may be left out if a hop on their way restarted (8bf66f0). | **Too lenient** at first: any restart until the verdict excused a packet that another fault had lost. Corrected: it must lie outside the stated period or in an interruption, and a sample must follow. The first condition is off after a control fault; the audit checks it there too. |
| The same for a hop whose buffer is full (aff4b04). | Justified: its agent refuses the trace, so it is not armed. |
| The cases of an agent outage and of reboots have their original timing (8bf66f0); `backlog` kills a collector (bb3c1bd); two more sampling cases (4ceeaa7). | Stricter. |
| The generator combines stripping with duplicates, wildcards and restarts (42af418). | Stricter. |
| Reordered and rerouted packets no longer excuse `unsampled_loss`, nor rerouted ones a count (231dde7); one reordering on a real network excuses one packet (34d98cf). | Stricter. They close the open points of the fourth and fifth reviews. A loop's drops count for either of its switches, which is right. |
| Paths with a standby; `sample_incomplete` for packets that were dropped, late or rerouted after the last mark. | Justified: each needs the fault or the packets in the ledger. |
| Evidence is closed at the deadline after a control fault (e1a357a). | **Too lenient** as written: it also applied to a collector that was stopped through the deadline. |
| `sample_incomplete` is true after a gap of 4 intervals (e1a357a). | **Too lenient** as written: the packets beside the two marks counted, so every bursty flow had a gap. |
| A late watermark, a slow or missing rule, the slowest mark's delay, a gateway's stall after its sampler, a receive queue of 1 s (e1a357a). | Justified, each with a rejecting test. The last reads the fault, not whether the queue was full. |
| The simulated controller runs until the last fault has ended. | Justified: a real one never stops. |
| Both corrections (f190747, 1a07aca): the close time needs a fault across the deadline and the evidence's own time; a pause needs packets inside the gap. | Right. |
| Counts are due after the first reading that was handed over (1a07aca). | **Too lenient** as written: a collector's outage delays that reading, and so excused `records_incomplete`. |
| The delivered marks count as entered packets; a gateway without a sampler makes `sample_incomplete` true; stalls of a switch that is no first hop of the direction, or between two samplers, need no disclosure (1a07aca). | Justified. The first lowers the loss share only by marks at the edges of the period. |
| The situation `stragglers` (0c6973b); a miss says whether its site lost anything in time (cac3a78). | Stricter; wording only. |
| That reading is capped at the start of a collector's fault (6b52c0b). | Right. |
| A migration or a stopped first hop is a pause of marking; a stall inside a disclosed interruption needs no second one; a standing rule that was missing at any time of the trace excuses `hop_not_armed`; a site's unverified marks count toward the headline's largest group (6b52c0b). A stopped agent owes no answer (7b7570a). | Justified: each needs the fault in the history. |
| The generator combines slow links with stripping (facfaa9). | Stricter. It still leaves out a slow link that also loses packets, and partial stripping on a lossy link or with protocol 1. |
| `headroom` has its full load and two failures, and judges 5% of its traces (05571cb); `peak-outage` is new. | A harder load. Its gates speak for that share only. |
| `TestOVN` no longer repeats a trace, and accepts an inconclusive one in a measured stall (239401e). | Stricter than the retry: the stall is measured outside the product, and excuses no loss or blame. |

## Eighth review: 6a626d5a to f90c8cfe

By a model that wrote none of the changes.

| change | ruling |
|---|---|
| `hadPendingRule` accepted any refused rule, also one that was requested after the evidence was due (a174a47c). | **Too lenient,** and the commit gives no reason. Restoring it failed 1 of 600 schedules, whose verdict followed a refusal at once. It now needs a request before the verdict (1422e1ad). |
| A site with `unmarked_packet_count` is checked against the ledger's counts and a passed watermark. | Sound for the site and its count. It does not check that the hop was armed during the loss, and the audit skipped such sites altogether. The audit now recomputes them from the evidence. |
| Records behind the compact mark are excused if their leave is not stored (`isAttributable`). | Unchanged for the 16-byte mark. **A blind spot remains:** a record that a compact receiver never handed over has no known trace, so a collector that never fetched it would pass. |
| A link may be named for the switch that had taken over its address (`hasPeer`); a stripped mark may stand for a lost retransmission. | Justified: the evidence is checked at the named switch, and the link must have lost packets of the flow. |
| `getGrantEpoch`, `RecordTimes`, `sample_end`, `compact_mark_unread`. | The ledger's truth for new features. Nothing earlier is excused. |
| The excuses for protocol 1 in `wasStalled`, and for evidence of version 2, are gone. `use_offload` and `omit_compact_marks` excuse no sample. | Stricter. |
| `omit_capabilities` replaces `use_protocol_1` in 23 schedules, `cases-counters` and the tests of links and standbys. | Every expectation is unchanged. |
| `reset_ttl` in `cases`, `cases-waits` and `incident`. | It keeps those legs without a mark, with the same expectations. |
| `open-vswitch` expects `hop_unreachable` at the VXLAN peer instead of `mark_lost`. | As exact. The peer has no agent, so the old reason was the more useful one. |
| The audit accepts a denial after 16 marks, and `link_loss`. | **Too lenient:** also for a wildcard, for any early end, and `link_loss` without a link. Tightened. Its lower bound found [a bug](independent-check.md#fourth-check). |
| `checkLinkIsNamed` in `deadstandby_test.go`. | It had lost the check of the outcome. Restored. The case of a partitioned standby turned from an expected failure into a documented limit. |
| 13 more saved schedules are open bugs. | All are new files. No passing schedule was moved there. |
| The limiter's tests. | As exact. The flood is now of a light tenant, and the bound of a heavy one is in `TestSubmissionLimitFollowsLatency`. |
| The controller's heap test allocates 260 MiB a second instead of 250. | The input was moved to keep the result: 250 now gives 190 instead of 200. It tests a tuning table, which changed, and has three more rows. |
| `TestInteractiveTraceIsAdvancedAndSentBeforeAFlood` iterates while there is work (25369fce). | The assertions on order are unchanged. The last one only shows that the flood is served. |
| The Linux fixtures: a queue before which no buffer is split, a promiscuous interface, another silent drop, distinct packets. | Each keeps its case after the product learned to tell more. `TestCompactMarkFollowsOneSegmentOfEachBuffer` and the cause `other_mac_address` cover the former setups. |
| `mark-lost-headline-omits-counted-loss` omits the compact mark, and counts late packets in its precondition. | The assertion is unchanged. |
| `copied-authority-file-refuses-collectors` and `released-agents-wildcard-inconclusive` are deleted. | Both concern agents of 0.2.0. Run once more with the programs of 0.3.0 in their place, both pass. |
| Later: `FillDatabase` measures after a defragmentation (78b4d0b8); a first hop that dies counts as a dead switch; an incomplete claim makes `records_incomplete` true. | A stricter fixture; scoring only; the agent's own declaration, like a gap. |
| Later: a starved node makes `tracer_unavailable` true (`hadStarvedNode`). | **Too lenient** as written: it sums the waits of all threads, so 16 that wait 3% each suffice. Corrected: the wait must also exceed the node's CPU time. |
| Later: a trace is not live if a switch of its path dies in its first 25 s. | Weaker, and within the definition. It changes no gate, but shares and waits of live traces cannot be compared with earlier ones. |
| Later: the daemon's tests skip the metrics `hoptrace_agent_*` (ec7ea135). | A test of the Linux agent looks their names up instead, though not their labels. |
| Later: a duplicate may stand for an equal lost packet (6848c436). | **Too lenient** as written: its reason holds only if one link did both, and `hasEquivalentDuplicate` does not ask where the other was lost. |
| Later: the generator gives a flow with a loop no false marks (6848c436). | **A smaller workload,** after two seeds failed. Those belong among the saved schedules. |
| Later: a mark that a false one replaced is lost; diverging copies make `delivered_elsewhere` true; a visit is unclaimed while its sender is cut off. | Justified: each needs its event in the ledger. |

## Ninth review: excuses that had grown by 0.4.0

A review of 866ae004 built bad histories that the checks accepted. A model that wrote none of those excuses restored the checks. The restorations have not had a second reader.

| check | it accepted | it now requires | bad history |
|---|---|---|---|
| Saved schedules of open bugs | Any failure of the first failing seed. | Each failure of all 201 seeds matches the bug's pattern. | `TestOpenBugIsShownOnlyByItsOwnFailure` |
| Audit: `site_evidence` behind a compact link | A watermark with 0 of its 500 records. | `sequences`, `omitted_sequences` and gaps cover it, and `sequences` has a record for each packet of each step. | `test_evidence_checks.py`; `add_unfetched_record`, `omit_used_records` |
| Lab: attachment behind a compact link | Any record that was never fetched. | Every record before a stated watermark was handed over. An unfetched record is due while the arrival of a packet with a stored leave is unfetched. | `TestCheckAttachment` |
| Audit: `unreachable_waits`, `early_ends` | Any stopped switch in any address period. | The verdict names that switch, and its silence lasted 4 s. | `test_health_checks.py`; `end_early_for_a_dead_standby` |
| Audit and lab: `hop_restarted` for an earlier restart | Any restart in the last 60 s, on any link. | A compact link at or after that switch, and at most the transit bound and 4 s for each link. The audit adds its 8 s after a fault. | `test_health_checks.py`, `verdict_test.go`; `cite_old_restart` |
| Audit: `vague_traces` | No listed flow, if the trails lack the first hop. | That shortfall needs a fault of the first hop. | `test_support_checks.py` |
| Audit: `switch_health` in `compact` and `traffic` | A status call that always fails. | `health_polls`: at least one answer. | `test_health_checks.py` |
| Audit: `lab_health` | A panic that a node contained. | No panic's stack in any log. | `test_health_checks.py` |
| Eight expected failures of 0.3.0 | They were deleted, or asserted the faulty behaviour. | They are expected failures again, and all eight still fail: the memory snapshot, damaged metadata, the link with a delay of 30 s, the later site, the lost stream of replies, revocation at ordinary clients, the cookie and the replaced key. | |

**What the restored checks found.**

- `switch_reasons` rejected 2 of 950 traces, and the lab's checker seed 372 of the random schedules: [the verdict named the wrong restart](bugs/restart-doubt-names-the-receiver.md). Fixed.
- `duplicate-passes-for-a-dropped-packet` hid a new bug in 4 of 201 seeds, which 866ae004 did not have: after the verdict, a duplicate among equal packets was not attached. Fixed in 73797588.

**CI.** It ran no check of a verdict on the product. It now runs `compact-short`: about 195 traces of 11 flows, with held records, restarts and a killed collector, 15 checks and 12 mutations.
It leaves out the checks of delays, rates and conclusiveness, which need idle cores, and the flows with damaged marks or retransmissions, which break `early_ends` by a known issue.
It passed 8 of 8 runs on three shared cores, in 76 to 114 s. Three of them ran at once beside nine busy loops.

**Other runs with the restored checks,** on three shared cores. Only unchanged checks failed.

| run | seed | traces | violations |
|---|---|---|---|
| `support` | 94003 | 751 | 1 `conclusiveness`: `sample_incomplete` for the 10 replies of a healthy wildcard. |
| `health` | 94005 | 923 | 2 `conclusiveness`: `sample_incomplete` for a flow with fragments and duplicates. |
| `real-hosts` | 94006 | 245 | 1 `expectations`: 100 denied packets are a `gap_unproven_drops` instead of a count. Their destination has never sent, so the bridge probably floods them. |

**Still weak.**

- The audit takes `omitted_sequences` on trust, unless a trail uses the record. Only the lab's ledger shows that those records were fetched.
- The lab does not check that a hop with rare loss was armed during the loss, and its `checkLostFlows` has only an upper bound. The audit checks both.
- `guest_fates` omits retransmitted packets. The audit accepts `no_loss` under 1% or 3 lost packets, and a delay of unmarked packets under 1 s.
- The 110 commits from 03a1d681 to 6a626d5a have no entry here.

## After the ninth review

Two independent, model-run readers checked the changes of 0.4.1.

| change | finding | state |
|---|---|---|
| An allowance for a burst before a delivery counter starts | Wider than its reason | Narrowed, with four rejected histories |
| Its baseline, from the median to the lower quartile of a flow's periods, after `burst_loss` seed 506 failed | A relaxation without a test that tells the two apart. It concerns only the reason of an `inconclusive` | Open |
| `isAmongSurplusArrivals` excuses records that cannot be attributed | Wider than its reason | Narrowed, with four rejected histories |
| Two sparse cases of `gateways_test.go` expect `sample_incomplete` instead of `no_loss` | A regression of the product | A known issue |
| `TestInteractiveTraceIsAdvancedAndSentBeforeAFlood`, and the test of an overtaken import | Weaker | Restored |
| `untraceable-switch-not-reported` no longer covers offloads; no test has a queue shorter than one TCP buffer | Slightly weaker | Open |
