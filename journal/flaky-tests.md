# Tests that fail at random

CI failed once in `smoke.yaml`, in a run that had passed many times on idle cores. To find the other failures of that kind, the suite
ran in conditions worse than CI's, on 4 cores of a shared 32-core AMD EPYC VM.

| condition | how |
|---|---|
| Starved | 5 to 11 test binaries or labs side by side, with `GOMAXPROCS` of 2, 4 and 32 |
| Stalled | A busy loop at nice -20 on each core for up to 2 s, about every 8 s |
| Slow disk | The lab's seccomp filter around the whole test: each fsync takes up to 10 ms, and all wait together for up to 3 s about every 8 s |
| Duplicate writes | `go test -overlay` with a store router that sends each write twice, and returns the second reply or sends the copy late |
| Race detector | Every package but the simulation, once. It reported no race. |

## Failures

| failure | rate | cause | fix |
|---|---|---|---|
| `smoke.yaml`: `unreachable-hop` has another reason | 10 of 48, starved | A restarted collector took an unwritten trace for new. | In the collector's estimate of a trace's age. |
| `smoke.yaml`: "the store has had none for 10s" | 5 of 5 with `-race`, starved; 1 of 32 stalled | The logs show a leader. Each read of `/metrics` had a timeout of 1 s. | One read may take the whole 10 s. 4 of 4 passed with `-race`. |
| `open-vswitch.yaml`: wrong verdict, "could lie in a gap" | 3 of 21, stalled | The checker took a gap's time from its sequence number. The agent numbers a gap when it gives up on a packet: a gap that ended at 22.138 s was judged at 23.398 s, against a packet sent at 22.480 s. The verdict was right. | `Epoch.GapTimes`. 10 of 10 passed, stalled. |
| `open-vswitch.yaml`: `hop_restarted` in the first traces | 6 of 12, with 8 labs on 4 stalled cores | The traces had not ended by the kill at 15 s. They normally end by 10 s. | The test runs at nice -10. A stall of the whole machine for over 5 s can still fail it. |
| The same runs: wrong verdict, `no_route` at the client's hop | 2 of those 6 | The NAT had lost the reply's session. The captures knew only injected causes. | A reply that still has the NAT's address there is a `no_route` drop. |
| `ovs-ofctl`: "failed to open socket (Broken pipe)" | 1 of 4 package runs, starved or stalled | The switch closed the connection before the client's first poll. Presumably its timeout for the hello message: it ran at nice -10 and its clients at 0. | The clients have the switch's priority. |
| Store: a finishing update "was not applied" | 1 of 4, stalled | A write that takes 200 ms is sent again. The second copy finds the trace inactive, as `UpdateTrace` documents. | The test then checks the stored trace. |
| `TestReadsInFlightAreBounded` hangs | with duplicate writes | After a second copy's reply `CreateTrace` reads, and the test had blocked all reads. | The test holds back further copies, and has a timeout. |
| `TestSlowStoreGetsOneCopyOfEachWrite` | from reading it | A stall of 600 ms makes a second copy correct. | It counts the copies within the injected 450 ms. It still fails with `hedgeLatencyFactor = 0`. |
| etcd panics in `Compact` | 1 of 3 package runs, stalled | Its compactor runs from `NewServer` on, and uses a field that `Start` sets. One test had a retention of 1 s, which a stall between the two exceeds. The default is 10 minutes. | That test's retention is 5 s. |

Two gates failed once each in the runs whose first traces met the kill, and were not analyzed, because those runs kept no history:
300 unattached records of the killed switch, and 2 guest packets lost more than 2 s from a fault. The stalled `smoke.yaml` run that found
no leader also ended `unreachable-hop` as `sample_incomplete`; its median wait was 19.5 s, and that trace's deadline is 20 s. starved-hosts.md continues from here.

## Failures that were seen once

None of these had kept a log. Each was provoked by stalling one process with SIGSTOP, on 4 cores of a busy 32-core VM. A row shows a cause that gives
the symptom, not that it was the cause of the one failure.

| failure | cause | before | fix | after |
|---|---|---|---|---|
| A guest loses a packet in `open-vswitch.yaml` | ARP passes through the user-space datapath. If the switch stalls, the underlay's router fails to resolve it and discards its packets. | Stalls of 8 s lost 650 to 1,935 packets before the switch in 3 of 4 runs. Stalls of 4.5 s lost none in 4. | A permanent neighbor entry. | 0 lost in 4 runs with stalls of 8 s. |
| An emulated kernel panics under load | `IO-APIC + timer doesn't work`: at boot Linux counts timer interrupts, and QEMU merges those that are due while it does not run. | 4 of 4 boots, with 2 ms to run in each 100 ms. With 8 ms in each 68 ms, 0 of 3. | `no_timer_check` | 0 of 4 |
| `healthy-migration-inconclusive` loses one packet, and repeated its setup | The stand-in removed the port at once, and stopped the guest only in its worker's next round. No stall is needed. | `TestDepartingGuestSendsNothingToItsRemovedPort` failed 10 of 10 times. | The removal waits for the workers. The repetition is gone. | 0 of 10 |
| `TestLinuxConforms/Marking`: too few marks | A stall longer than the quiet period ended the wait for the marks. | 1 of 3, with stalls of 2.5 s | The wait ends only with the marks or its timeout. | 0 of 15 |
| `TestLinuxConforms/Stall` times out | It waits for 2 s without a stall, and the agent rightly reports each one. | In both arming modes, with a stall every 4 s. No check failed in 4 runs without injected stalls, one of them with 32 checks at once on one core. | None: the test needs its cores. | |
| `cases-links.yaml` on starved cores | Stalls of 1.5 s make `standby-takes-over` `hop_stalled`, which is true. The reported `mark_unverified` for `mark_lost` did not come back, with 0.3.0 or with fingerprints. | 2 of 2 with stalls of 1.5 s, 0 of 2 with 0.5 s. No verdict was wrong. | None: the test needs its cores. | |

QEMU 7.2's stale breakpoint (linux-agent.md) can be provoked too. Toggling `kernel.sched_schedstats` 1,500 times beside two busy loops panicked 2 of 4 machines, and 0 of 4 with
`-accel tcg,thread=single`. That would give each machine one core, so the tests still boot it again after this one panic.

## Not done

`k28-never-loads` and `offloaded-loss-has-no-location` are marked `by chance`, so only an error of their harness fails them. The second shows reliably only on a kernel that CI lacks.

A slow disk alone failed nothing, so CI keeps its temporary directory on disk instead of in `/dev/shm`, whose size differs between machines.
Tests that install the seccomp filter themselves cannot run inside another such filter, and did not run on the slow disk.

## `TestOneTraceAtATimeFinishesInAFullStore`

It failed once in a whole run at 7ae60d8c: a write succeeded that should have waited. It then passed 240 times by itself.

The fixture filled etcd until its size in use was the quota. That size includes the pages that commits have replaced, until every older read transaction is closed, and etcd closes those on
another goroutine. In 48 fills on busy cores the size then fell to 95 to 98%; the test needs over 92%. With one read transaction held open during the last commits, it failed 5 of 5 times with the same message.
`FillDatabase` now measures after a defragmentation, which leaves no such pages. The other guess, a stale reading from concurrent calls of `refreshUsage`, was wrong: only a restore calls it from a second goroutine.

## `cases-counters`: `counts_partial`

It failed in three whole runs, and in none of 6 by itself. The saved history showed the cause: the sampler closed 1.4 ms after its last ID, and 7 packets of the flow, at 5,000 a second, had matched meanwhile.
Three unmarkable packets after the last mark counted as a pause, which makes the counts partial. The counts already ignore a tail of under 50 ms, and the test for a pause now does too.

## Tests that depend on timers

The test machine's kernel skips the tracepoints' programs for about 0.2% of the packets that timers send (linux-agent.md). To find the tests that this can fail, an overlay made the programs return at once
while a process of one user ID was current, and busy loops of that user took 20 to 50% of each core. Tests under QEMU have another kernel.

| test | with the injected skip | cause | fix |
|---|---|---|---|
| `TestDropHistoryHasTheSegmentsThatGuestsLose` | Both shapers' cases missed about a fifth of the drops | The shaper's timer released a segment, whose acknowledgement clocked the next buffers into the full queue. | The shapers delay nothing, and no acknowledgement returns. |
| `TestFateOfAMarkedPacket/no_IPv6_neighbor` | A gap in 6 of 8 runs | The resolution's timer dropped the packet. | The test fails the neighbor entry itself, which runs the same kernel function. |
| `TestBulkTCPIsCountedInSegmentsAndNoIDIsShared` | No count of leaves in 3 of 8 runs | The machine's default is BBR, which paces from a timer. With Reno 1 of 8 failed, after a tail loss probe. | The guests of that package use Reno, and send no such probes. |
| `TestBufferIsSplitOnlyIfTheQueueHasRoomAtThatMoment` | Passed | From reading it: the shaper's timer sent the marked segment. | The burst covers the whole queue. |
| `connectors/vxlan-matrix` | 19 of 20 cells were right. One mark of `http/none` was a gap. The shapers' cells had up to 71 gaps, and stayed right. | Probably a delayed acknowledgement. | None: its guests keep their defaults. |

`TestShapersThatQueue` has the earlier cases, with shapers that queue, on an emulated kernel. The other tests of `internal/datapath/linux` passed their one run. After the fixes, the first and the third passed 12 of 12 runs with the injected skip, and the second 8 of 8.

## `vxlan-matrix`: losses that the shaper did not count

In one run, `bulk/shaper` lost 94 packets that its fault did not explain, which is one write of iperf3. The cell added its qdisc while the traffic ran, and the kernel drops an interface's packets while it replaces
the root qdisc. Without any agent, 89 replacements lost 304 of 20,000 datagrams, and 90 changes of parameters lost none. That shows the mechanism; the failed run kept no time of its loss.
The cell now adds a shaper without effect before its traffic, and the fault changes the parameters.

## Repeated runs on real hosts

These ran on 4 cores of a busy 32-core Xeon VM, most beside other tests or a simulation.

| test | passed | failures |
|---|---|---|
| `internal/datapath/linux` | 4 of 4 | |
| `internal/datapath/ovs`, `TestOVN` on both kernels | 2 of 2 each | |
| `connectors/vxlan-matrix` | 18 of 19, and 5 of 5 after the change above | The shaper's installation |
| `connectors/ovn-default-mtu-matrix`, `connectors/mark-changes-ecmp-uplink` | 1 of 1 each | |
| `marking/reply-counter-disables-follower` | 2 of 2 | |
| `cases-links`, `cases-counters` | 4 of 4 each | |
| `TestLinuxScenario`, `TestOpenVSwitchScenario` | 3 of 4 each | With about three runnable threads for each core, the first traces had not ended by the kill. No verdict was wrong. The load ran in other sessions, against which the scheduler's autogroups make nice -10 ineffective. |

The 3 packets that a bursty flow on OVN once missed did not come back in 12 traces of such flows, nor in 12 without the allowance for overtakers. Whether that allowance fixes them is unknown.

## Repeating every reproducer

One or two of CI's 647 reproducer runs failed by chance each time. So they ran in random order on 7 cores of a busy 32-core VM, up to 45 at once, with the cores about 85% busy. Cheap and new scripts ran most often.
About 2,900 runs covered 579 command lines. Most emulated ones did not run. Many ran only two to four times, which misses most failures with a rate under 20%.

| test | failures | cause | fix | afterwards |
|---|---|---|---|---|
| `marking/later-burst-hides-dropped-burst` | 7 of 43 | In the product: a replaced clock sample gave a false `no_loss`. | [The bug's file](bugs/later-burst-hides-dropped-burst.md) | 0 of 45 |
| `trial/lost-flows-list-closed-connections` | 3 of 13 | In the product: two queries with one random port passed for a lasting connection. | [The bug's file](bugs/lost-flows-list-closed-connections.md) | 0 of 12 |
| `verdicts/nat-neighbor-hides-lost-bursts` | 1 of 2. The other run had 18 lossy flows, and 16 are needed. | The 32 cases saturated the stand-in's one thread, so the guests omitted most of their bursts. | The same cases run in 4 labs, in turn. | 31 or 32 flows are lossy. With the programs from before the bug's fix, 13 of 31 verdicts are wrong. |
| `verdicts/lossy-nat-neighbor-hides-lost-bursts`, an expected failure | None, but only 1 of 23 verdicts showed the bug | The same | The same | 3 to 6 of 32 show it. |
| `history/small-cap-wildcard-inconclusive` | 8 of 9 on saturated cores, 0 of 8 at nice -15 | Its stand-in needs most of a core. | It has a `cores` file, as have seven like it, and seven emulated scripts that lacked one. | |
| `access/inbound-trace-outlives-public-address` | Once, on cores that were saturated for 16 s | Its setup may take 15 s. | None | |
| `TestEveryInterfaceAnswersTicketsThatNeedOptions` | 1 of 2 | If the window ends before the last mark, the counts are partial. The test allowed that, in a wording that verdicts no longer have. | It expects the present wording. | |
| `TestProbeFilterKeepsTheOperatorsFilters` | 1 of 3 | An agent that was started just after a kill found its namespace's lock in use. The holder is unknown; an `nft` between fork and exec would explain it. | [The agent waits for the lock.](bugs/restarted-agent-finds-lock-in-use.md) | |

The lab's tests, with `TestLinuxScenario` and the smoke test, passed once beside that load.

**Left as it is.** `history/slightly-lossy-link-not-named` fails at 8 unnamed links of 40, and had 1 to 5 in 6 runs. With 149 marks, 4.9% of its traces lose none, so it should fail about once in 1,500 runs.

## Two failures while the host took 5 cores

| test | cause | change |
|---|---|---|
| `TestPageAndCommandLineAgreeOnARealCluster` | The stand-ins delayed packets by 51 ms, and the true `no_loss` then has other words than "Reply: all" | It expects the replies' delivery, in words that both forms have |
| `TestUpdateWhoseAddressesExceedOneWriteIsApplied`, with the race detector | The detector makes it 9 times slower, and the update exceeded the store's timeout | It runs only without the detector |

## A check that cannot fail

`limits/marks-overload-busy-gateway` shows its bug by chance, and no longer requires that the marks were slowed. It thus fails only on an error of its harness, and no test in CI shows that a real backlog slows the marks.
