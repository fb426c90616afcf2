# The independent check

The lab's checker shares its types and its ledger with the code that it judges. `audit/` was written from the manual, the proto files and
the mark's layout, in Python, so that it cannot import either. [promises.md](../docs/promises.md) lists its checks.

## Choices

- **Truth** is the injected faults and the tunnel capture. Network faults are fixed for each flow and only tracer faults vary in time, so
  any other named site is wrong, with no tolerance.
- **Each check is shown to fail on the run's own record.** A stored fixture was rejected, because it would go stale with the API.
- `up` printed the requests of only 12 flows, and the switches' counters were available only to the lab. `hoptrace-lab status` now prints both.
- A controller's `lose_replies` acts in the lab's client, so it does nothing under `up`. The audit's client discards replies itself.

## Runs

On a shared 32-core VM, at load averages of 25 to 100.

| seed | run | traces | named sites | late-record traces | unmarked packets | violations |
|---|---|---|---|---|---|---|
| 1 | `ahead` | 2,060 | 1,047 | 313 | 28,952 | the lab's rolling restart; see below |
| 1 | `per-trace` | 2,060 | 1,000 | 426 | 29,000 | the same, and one early deadline |
| 2 | `wrong-clock`, before the fix | 53 | | | | all 53 traces lost |
| 2 | `ahead` | 2,105 | 1,106 | 267 | 27,175 | 0 |
| 2 | `per-trace` | 2,141 | 1,019 | 313 | 33,374 | 0 |
| 2 | `operator` | 285 | 205 | | | 0 |
| 2 | `wrong-clock` | 80 | | | | 0 |
| 264182943 | `ahead` | 2,052 | 1,104 | 266 | 28,589 | 0; one mutation went undetected, see below |
| 264182943 | `per-trace` | 2,136 | 1,055 | 359 | 34,926 | the same |
| 264182943 | `operator` | 287 | 216 | | | 0 |
| 264182943 | `wrong-clock` | 75 | | | | 0 |
| 31 | `ahead`, commit 1b14ca9 | | | | 27,109 | 0 |
| 31 | `per-trace`, commit 1b14ca9 | 2,036 | 1,011 | 331 | 34,226 | **4 unmarked packets took 1.00 to 1.03 s**; see below |
| 31 | `ahead`, commit 8cab910 | 2,026 | 1,046 | 254 | 26,411 | 0 |
| 31 | `per-trace`, commit 8cab910 | 2,060 | 1,020 | 317 | 34,098 | 0 |
| 47 | `ahead`, commit 0cad0fd | 2,091 | 1,075 | 265 | 26,879 | 0 |
| 47 | `per-trace`, commit 0cad0fd | 2,045 | 1,044 | 334 | 29,249 | 0 |

The pass of seed 2 took 6 min 6 s and 21 CPU minutes, without the build. About 10% of the verdicts are `mark_lost`, as 4 of the 34 flows have
their marks removed or damaged.

The median delay of unmarked packets was 2.5 to 3.4 ms before any trace and 2.7 to 4.1 ms while tracing. The 99th percentile went from 6 to 11 ms to
8 to 48 ms. The baseline lasts only 5 s, and the same runs load the machine, so this does not show what tracing itself costs.

The first pass of seed 31 failed its limit of 1 s on the delay of unmarked packets. In that second all four observed flows stalled by 0.5 to 1 s, on different switches. A full build and
the test suite had just started on the same machine, so I take the cause to be a lack of CPU. That is not proven: four switches were restarted half a second earlier. The same seed, repeated with the machine
less loaded and the limit unchanged, had a largest delay of 105 ms, and a 99th percentile of 8.6 and 10.3 ms both before tracing and during it.

Tried once each, outside the tool, with no failure: two of three disks lost and `member vouch`; every disk lost while the collectors kept running,
followed by a restore or by a new import; all collectors paused for longer than `--store-history`.

## Soak

Seed 11, 5 traces a second, a fault about every 14 s, and a retention of 5 minutes. `controller-1` and `collector-1` are never restarted.
It ran for one hour on commit 36c7972: 18,143 traces under 251 faults, with no violation. From the second ten minutes to the last, the store went from 11.9 to
13.4 MiB (10.4 to 10.5 in use) with 14,000 keys. `controller-1` went from 116 to 121 MiB, with about 157 goroutines and 68 descriptors; `collector-1` from 63 to 65 MiB, with
107 and 40. The switches had about 200 rules, and none at the end.

The switch processes grew by about 3 MiB a minute. Most of that is the lab's memory-mapped ledger. In a heap profile after 4,000 traces, 83% of the
rest was the ledger's context table and 12% the agents' removal history, about 100 bytes for each trace and hop. Both have a limit.

## Findings

| finding | state |
|---|---|
| A controller that started with its wall clock 31 days ahead deleted every finished trace. | Fixed; see [store.md](store.md#retention). |
| A trace that a controller stamped 10 minutes early ended after 21 s of its 60 s deadline at a takeover. Its verdict was right. | Fixed to within 20 s: each write stores the trace's age, a trace without a verdict is written at least every 20 s, and the wall clock only chooses within those bounds. `deadlines` exempts an early end after a clock step, which a second reader accepted for that remainder. |
| The lab's rolling restart waited for a removed collector, and never reached the others. | Fixed. |
| The lab's `old_disk` fails if it copies the disks while another fault has emptied one. | Fixed: the snapshot of an emptied disk is empty. |
| Advice for a swapped tuple and for a probe to a mistyped address misled, and a dead switch was reported as "EOF". | Reworded. |

## Errors of the check itself

- The first decoder took the whole datagram as the packet. The lab appends 16 bytes to a marked datagram that differ at each hop, so every
  packet counted several times against the cap. It now uses the IP length.
- Stepping a switch process's wall clock also steps its capture, which showed as a delay of an hour.
- The probe of the agent's listener offered no ALPN name that the agent knows, so every certificate was refused. Only the case that must be accepted showed it.
- `wait` above 10 minutes and `page_size` above 1,000 were expected to be refused. The API accepts both, which the manual allows.
- `lab_health` first missed faults that failed after `fault inject` had returned. It now refuses any unknown line of the lab's output.
- The mutation for `conclusiveness` could pick a trace that the check exempts. It now alters every verdict, and the stored records of both later seeds pass.

## Second check: after the event loop, format 2 and the record file

By a model that wrote none of the product. The manual had gained promises that nothing checked, and the audit had gaps of its own: it checked that a listed trace
matches, but not that a matching one is listed; that a delivered packet was captured, but not that a captured one has a fate; and it printed the soak's series without
judging them. Its flows had no faults of replies, no branches and no skew. `deadlines` exempted every early end after a clock step, and skipped a verdict that a stepped clock had stamped.
The limits of `resources` and `restart_survival` were chosen before their first run.

| run | commit | seed | traces | violations |
|---|---|---|---|---|
| rehearsal of four runs | about c50783e | 7010 | 4,144 | 11 deadlines; revocation; errors of the new checks |
| `full` | e6824dd | 52009 | 11,955 | revocation |
| `full` | 1e6e154 | 61331 | 12,158 | revocation; 2 deadlines; 2 samples; 1 wording |
| `operator` | 1e6e154 | 70913 | 277 | 0, with the revocation check that follows the corrected manual |
| `soak`, one hour, both modes | e6824dd | 80417 | 36,128 | 5 series of goroutines |
| `soak`, 12 minutes, both modes | 399485a | 44753 | 7,172 | 0 |
| `full` | 399485a | 93187 | 12,323 | 0 |
| `full`, in two parts | 8721e45 | 27611, 27621 | 12,129 | 2, both errors of the checks; see the end |

| finding | cause | state |
|---|---|---|
| A collector's goroutines rose in steps of 12, from 87 to 266 and to 303 in an hour. | `RequestProgress` on a stream that has just ended opens another one. With a stream for each watch, nothing closed it. One controller's rise from 204 to 288 is probably the other end of those streams. | Fixed in 399485a. Four kills of controllers gave 63 to 96 goroutines before, and 63 to 72 after. |
| With right clocks, a collector's restart made verdicts up to 16 s late. | A collector that started gave every trace at least 15 s. | Fixed in a7ae67e for traces with a grant, and documented for the others. |
| One clock step ended traces 25 to 38 s early, against a stated 20 s. | Each collector that starts adds up to 20 s to the stored age, and stores the sum. It depends on the order of the starts, so seed 52009 did not show it. | The manual now says 20 s for each start. Storing only an age that a monotonic clock measured would fix it. |
| `no_loss` on 11 packets of a cap of 45, half way through the window. | The third is applied to each origin, and one origin completes its direction. | The manual now says so. The verdict states its sample and a true excluded rate of 45%. |
| An idle connection of a revoked key stayed open. | Revocation is checked in `Read` and `Write`. | The manual now says "at their next use". |
| An upgrade changed one verdict's `summary`. | The wording is computed at each read. | The manual now allows it. |

Four checks thus became weaker than when they failed, each to the corrected sentence and no further. With three collectors restarted after a clock step, `deadlines` allows 60 s, which is
most of a trace's deadline.

Of the traces that saw a restart which kept the records, 11 of 317 ended as `hop_restarted` when arming ahead, and 38 of 390 with per-trace arming. Another 38 and 47 were `sample_incomplete`,
which `restart_survival` does not count: in those runs most of that reason comes from the deadline of 14 s, but some comes from restarts.

With seed 52009 the 99th percentile of the unmarked packets' delay was 117 and 154 ms. Of the 23 seconds with a slow packet in one cluster, 18 were slow in the other, independent one too, at a load average
above 30. Seed 93187 gave 12 and 9 ms.

Errors of the new checks: `switch_id` does not match the sender of an `at_hop` site; a deadline of 14 s leaves a window of 10 s too little time for `conclusiveness`; a capture can end inside its last datagram;
a stalled body gets a 504 and keeps its connection; and the client must retry when a controller of the old format fails during an upgrade.

The last pass failed twice, and both failures were the audit's. The checks were corrected, and the same records and captures were judged again; nothing was rerun. No second reader has reviewed these two changes.

- An unmarked packet seemed to cross 10 links instead of 4. In the capture it crossed its 4 once, and another tenant's packet of the same instant had the same payload. A packet's key now includes its network ID.
- A trace with a deadline of 30 s ended after 11 s. It was submitted 20 ms after the nominal end of a kill, and 23 to 55 ms before the collectors were ready under a stepped clock, so the manual allows it.
  A collector's start now counts for 1 s after its fault.

## Third check

By a model that wrote none of the product. Nothing checked these promises: the attachment of every late record, `WatchTrace`, probes, inbound flows, migrations, five controllers,
5,000 traces at once, grants, the path in a verdict, the truth of a reason, exit codes and a failed import. They got five runs and ten checks.
The soak's sampler could also end unnoticed, and `resources` would have judged a part of the run.

### Review of the earlier corrections

| change | judgement | now |
|---|---|---|
| A packet's key includes its network ID (5b9f660) | As strict: a collision could also hide a missing link. | Kept. |
| A collector's start counts for 1 s after its fault (5b9f660) | Weaker than needed. 75 ms had been seen, and the rest exempted 20 to 60 s. | The start is the time in the collector's log. The product now keeps 20 s for one offset, and so does the check. |
| One first hop's third of its grants suffices (0c1d03a) | Weaker than the verdict's own rule, which holds for every first hop. Both versions also let a restart of any hop, or 10 s of wall time, excuse a small sample. | Every first hop that marked needs its sampler's `window_ended`, or its grants: all, or a third if it restarted itself. |
| An idle revoked connection ends at its next use | The product now closes it. | Checked without sending, at two listeners, beside the connection of a valid key. |

One limit became wider: `deadline_reached` may be 6 s early instead of 4 s, because marking now stops that much before the deadline. A second reader accepted that.

### Rehearsals

| run | commit | seed | traces | violations |
|---|---|---|---|---|
| `soak`, 35 minutes, on 3 shared cores | 2ddf594 | 58213 | 20,676 | **11 `named_sites`** |
| `tickets` | 2ddf594 | 101 | 898 | **2 `true_reasons`** |
| `probes`, `late-records` | 2ddf594 | 102 | 1,198 | **69 `no_loss`**, a defect of the lab |
| `probes` with `probe: true` in the scenario, `operator` | 2ddf594 | 103 | 744 | 0 |
| `operator` | 84d02aa | 104 | 268 | 0 |
| `per-trace`, at low priority beside the soak | fc1333d | 105 | 2,148 | **8 `deadlines`, 5,875 `unmarked_packets`** |
| `soak`, 25 minutes | fc1333d | 73309 | 14,854 | 0 |
| `probes`, `upgrade` | 0288d16 | 106 | 964 | 0 |
| `peak` | 2d3ac6c | 107 | 6,811 | 0 |
| `ahead`, `per-trace` and both `restarts` | e930086 | 108 | 7,650 | **2 `named_sites`, 1 `true_reasons`** |

| finding | cause | state |
|---|---|---|
| **Two wrong verdicts**: a link that only strips marks was blamed, while the wall clock of its receiver was an hour ahead. | The receive delay came from the kernel's wall-clock timestamp. Since 8721e45 a counter skipped packets that seemed to have waited since before its start, so it read 0. | Fixed in a053b10: every arrival counts. `full` had hit it in 2 of 4,183 traces, and earlier passes in none, so `switch-clocks` now aims at it. With seed 5501 it finds 48 wrong sites of 261 on e930086, and none of 212 on 3f225f8. |
| `mark_lost` on a link that loses 30 to 40% of all packets, in 10 of 5,061 soak verdicts. | The one or two marked packets were lost by chance, and ordinary unmarked ones arrived. | Fixed in 8661c8a. `true_reasons` first refused every such verdict; it now allows those with a chance above one in a million, because no counter can exclude them. |
| `no_traffic` for a busy flow, after 2.6 s. | Two restarts of the first hop voided both grants of a cap of 2. | Fixed in a053b10 and 3f225f8. |
| Under `up`, probes passed every injected fault. | The lab gave them a flow's ID only if the scenario asked for probes. The verdicts were true. | Fixed in fc1333d. |
| Eleven links were named that had no fault, in two bursts. | I ran a build and other runs on the soak's cores. The sockets of the switches discarded 3,277 datagrams, and each verdict said that the receiver's NIC had discarded packets. The soak has no capture, so it is inferred that these were the lost packets. | The check is unchanged. The report prints that count, and a soak gets cores of its own. |
| Late verdicts and unmarked packets with seed 105. | Starved of CPU, by inference: the median packet took 192 ms and a controller's start 5 s. | Unchanged. |
| A controller's descriptors stepped from 69 to 92, against a limit of 100. | The client kept a connection for each thread that a long outage had started. | The client closes connections that are idle for 5 s. The limit is unchanged. |

### Final runs

On 3f225f8, each once. The soak and the first `full` had run for 8 minutes on a053b10 when that commit was replaced; they were stopped unjudged, and started again with the same seeds.

| run | seed | traces | faults | violations |
|---|---|---|---|---|
| `full` with `upgrade`, before `switch-clocks` existed | 48109 | 21,295 | 273 | 0 |
| The same | 91453 | 21,075 | 273 | 0 |
| `switch-clocks` | 5501, 6607 | 1,251 | 10 | 0 |
| `soak`, one hour, both modes | 36721 | 35,846 | 494 | 0 |

A collector had 80 goroutines at both ends of the hour, so the leak of the second check is gone. No switch's socket discarded a datagram in the soak or in `full`.

## Fourth check

By a model that wrote none of the product, on f90c8cfe and then with the fixes below. Nothing checked the compact mark, a lost zone, classes, budgets, `CreateTraces`, `WatchVerdicts`, sites
without marked packets, or real hosts. `upgrade` followed the steps of 0.2.0, with all collectors stopped. They got six runs and 12 checks.

**The audit itself no longer ran.** CI has only `wrong-clock`, which has no capture. The decoder crashed on the switches' echoes, so every run with a capture failed. `operator` offered a commit protocol that no controller accepts.
`link_counters` knew no fingerprints, the lists lacked `hop_restarted`, and plain VXLAN still excused `mark_lost`.

| finding | cause | state |
|---|---|---|
| After all controllers were killed, every `resume_token` got `failed_precondition`. | The token has the number of vouches, read from the Raft term. A restart of all members added the same step, so that tags are skipped. | Fixed: a vouch adds 2^48, and a restart 2^32. Tags skip after either. The price: a stream no longer notices that all disks were rolled back together, which the manual forbids. |
| Behind the compact mark, a denial ended traces after 5 to 15 marks instead of 16. | The denying hop counts the visits of every trace of the flow. | Fixed: the first hop must have marked 16. |
| `hop_unreachable` for a first hop that had not answered for 8 to 66 ms, long before the deadline, in 7 of 3,109 traces. | The trace stopped waiting for records when the connection closed, and the missing report then took that cause. | Fixed: it waits until the switch answers or is down. 0 of 1,669 afterwards. Four sweeps of one or two restarts did not reproduce it; it needs held records that the first restart outlives without its watermark. |
| A lossy link is `mark_unverified`, in 6 of 170 traces without a tracer fault. | The first four had per-trace arming and a translating sender, which was chance. Each path has over 4 routers and no declared failover groups. In those three runs, 51 of 166 traces of such a link ended so, against 8 of 353 on shorter paths. | Already in the README. |
| A `no_loss` states a period that ends 0.4 s before its last mark. | Probably the uncertain clock of a collector that was cut off. | Listed. |
| A reply direction without marks has a node at a load balancer, in 2 verdicts. | A predicted origin restarted before its final report. | Listed. |
| On real hosts with saturated cores, bulk TCP lost 184 of 587,883 packets, and the pings none. Some traces across the kill of an agent waited until their deadline. | Not found. The run has no untraced bulk flow as a control, and does not record when or where a packet was lost. It did not recur on idle cores, which proves nothing. | Fixed by ecf131c7; see [linux-compact-mark](linux-compact-mark.md#a-kill-during-a-split). |
| With agents of 0.3.0, the upgrade turns a denial behind a load balancer into `delivered_elsewhere`, and lossy links into `mark_unverified`. | Those agents report no floods and keep no fingerprints. | The changelog says so. It lasts until the agents are upgraded. |

Four checks became weaker, each for a behaviour that was looked up in the code and its evidence:

- A compact receiver's `sequences` need not cover its watermark: one had 93 of 147, and the others were visits of other traces. So the stored evidence cannot show that they were all held.
- `mark_lost` is true for a flow with equal packets and competing traces, which the manual says of the compact mark. A healthy flow with 10% retransmissions is then often inconclusive.
- A trace stops waiting for a stopped switch that its senders' echoes do not reach. The manual did not say so.
- `guest_fates` leaves out packets that the lab retransmits after the guest's capture.

A wrong guess: a zone is not down at once, but after `--switch-down-after` like a switch. The first `lost_zone_waits` expected 30 s of a run with 60 s.

| run | seed | traces | violations of the product |
|---|---|---|---|
| `traffic-ahead`, `restarts-per-trace` | 1781122151 | 3,109 | 7 `hop_unreachable`, 2 `paths` |
| `compact-ahead`, `zone-loss` | 2049812363 | 1,937 | None; the checks' own errors, as above |
| `real-hosts` | 969884461 | 205 | None |
| `bulk`, `upgrade` | 1598488729 | 3,380 | `verdict_streams` |
| `compact-per-trace`, `rare-loss` | 2059414934 | 1,229 | 5 `early_ends` |
| `zone-loss`, `tickets` | 212874831 | 1,912 | 1 `conclusiveness` |
| `ahead` | 1474994031 | 2,027 | 1 `sample_periods` |
| `health` | 573805809 | 859 | None |
| With the fixes: `bulk`, `restarts-per-trace` | 1780377175 | 3,815 | None |
| `operator`, `upgrade` | 73370145 | 1,304 | None |
| `compact-per-trace` | 1508776445 | 971 | 3 `conclusiveness` |
| `compact-ahead`, `late-records` | 454944208 | 1,712 | 2 `conclusiveness` |
| `real-hosts` on 5089d0ad, beside the simulation's tests | 1912151991 | 228 | `host_counts` |
| The same on idle cores | 1912151991 | 226 | None |

In `bulk`, the busiest switch got 150 batch marks a second over 5 s, of a budget of 180. 11,751 batch attempts were refused, and no interactive one.

## Fifth check

By a model that wrote none of the product, from 2ff525e2 on. Nothing checked webhooks, traces of a VM or an address, drop histories, a switch's tenants, the customer's line, or a stream
and a bulk submission with a limited token. They got the run `support` and nine checks. `real-hosts` now compares a drop history with the firewall's counter.

`support` has four destinations: one without filters, one for half of the tenants, one for losses, and one that never answers. 3% of the answers fail. Each controller is killed in turn, and all
are killed while the destinations answer 503. Meanwhile NICs are added and moved, and a random controller lists their switches after each write.

**Each new check can fail.** Each rejects small histories in `test_support_checks.py`. One build with nine deliberate bugs failed eight of the nine checks and `expectations`: a wrong signature, a cursor that
a successor ignores, a webhook and a listing without their tenants, incidents from one trace on, a switch in the customer's line, no gaps, doubled drop counts, and one lost flow at most. `stalled_webhook` has only its small histories.

**Contested marks.** `mark_lost` was excused for any flow with equal packets and a competing trace. Now the capture must show, for each unproven packet, that the named switch sent it without a mark
within 60 s of an equal one that it marked for another trace on that link. For `conclusiveness` no other packet may be unproven. No `mark_lost` has failed that.

| finding | cause | state |
|---|---|---|
| After a restart of a Linux agent, no trace through that host ended for 30 s, and many reached their deadline. The fourth check had seen this. | The tc programs run before the tracepoints are attached. A compact mark of that time seemed to stay in a qdisc, and it names no trace, so every watermark waited for its slot. `--arm-ahead=false` had the same wait. | Fixed: such a visit is a gap at once. In one run each, the wait's p99 went from 39.5 to 20.0 s, and inconclusive verdicts without a cancellation from 35 of 201 to 15 of 246. The first run had busier cores. |
| `no_loss` on one forward packet, of a cap of 60. | The forward sampler stopped during discovery, and the replies used the other IDs. A used cap counted as a complete sample in both directions. The stop was probably its lease, shortened by a request that the lab replayed from an older connection; the simulation did not reproduce that. | Fixed in the proof: a stopped forward sample needs a third of the cap. |
| Two contested marks 5 s apart end marking as `path_unobservable`. | They count as a link that carries no mark. | Listed. In simulation it happens in 13 of 120 healthy traces at 10 marks a second. |
| `sample_incomplete` without a fault, for a cap of about 20, or for a loss of 2% at the sample's end. | The sampler waits for grants, or the counts end with missing packets. The reasons are true. | Listed. In simulation, the first happens in 4 of 60 wildcards over two backends, and in none of 240 single connections. |
| A healthy wildcard through a load balancer is `sample_incomplete`, for replies "from backends that had no marked request". | A link duplicated a fifth of the requests, so 130 replies came back for 108. | Listed. |
| `lost_flows` had 6 of 10 lost marks. | A logged drop needs no record of the first hop, and a packet without one has no untranslated tuple. | As designed. The check counts only packets with that record. |

Errors of the check itself: flows were named like VMs, which `tenant_views` took for a leak. `switch_health` had nothing to examine in two `compact` runs, whose one outage lasts 4 s; it is optional there and in `traffic`.

| run | seed | traces | violations of the product |
|---|---|---|---|
| `compact-ahead`, `compact-per-trace` | 1217203487 | 1,982 | 7 `conclusiveness`, 1 `early_ends` |
| `bulk`, `zone-loss` | 11985268 | 3,003 | None |
| `support` | 1597027983, 215712059 | 1,493 | 1 `conclusiveness` |
| `real-hosts`, `operator` | 937737260 | 524 | 1 `sample_size` |
| `ahead`, `per-trace` | 207832124, 788397771 | 4,383 | 1 `sample_size`, the second finding |
| `compact-ahead`, `compact-per-trace` | 750723914, 1126127966 | 1,908 | 2 `conclusiveness`, 1 `sample_size`, 1 `early_ends` |
| `restarts-ahead`, `restarts-per-trace` | 1028207565, 601404643 | 3,489 | 2 `conclusiveness`, 3 `sample_size`, 1 `paths` |
| `traffic-ahead` | 992229692 | 1,426 | 2 `paths` |
| `upgrade`, `tickets`, `health`, `rare-loss` | 1275630797, 1880539618, 74158559, 1737955827 | 3,089 | None |
| `late-records`, `archive`, `overload` | 910889360, 1867341731, 1766011437 | 5,217 | None |
| With both fixes: `real-hosts`, `upgrade` | 164096098, 2126488147 | 1,208 | None |
| `probes`, `switch-clocks`, `wrong-clock` | 1133198273, 1507284737, 1796156994 | 1,236 | None |
| On 920ff669: `traffic-per-trace`, `processes`, `backlog`, `support` | 552725918, 1013502426, 1718676021, 1936115664 | 3,444 | 1 `conclusiveness` |
| On fe082de6: `per-trace`, `compact-ahead`, `real-hosts` | 1075117396, 1715789114, 116586785 | 3,335 | 1 `conclusiveness` |
| On 51c8354e: `bulk`, `compact-per-trace`, `zone-loss`, `support` | 926937453, 933201358, 1482366966, 2047058569 | 5,017 | 2 `conclusiveness`, 1 `early_ends` |

### The repetition on the final code

25 runs at 05d927aa checked 27,480 traces; docs/promises.md has the counts. Four findings were new:

| check | run and seed | finding |
|---|---|---|
| `switch_reasons` | `compact-ahead` 1807644255, `compact-per-trace` 1916914529 | 29 lines rejected a `hop_restarted` for doubt about a compact mark. Each of those switches had restarted in the minute before the trace. The check now accepts that, only for that detail, and both records pass |
| `early_ends` | `per-trace` 1229018020 | A trace ended for total loss, and was `hop_not_armed` for a standby. Not fixed |
| `packet_fates` | `restarts-per-trace` 884494259 | A discovery ID "may be unused". It has no record and is in no capture, so that is true. The check excuses only the IDs of the real first hop, and this one was probably granted to a predicted one |
| `path_counts` | `zone-loss` 786898303 | 84 replies were counted where the check allows 78, in a trace of 97 s, and none was missing. The counters were probably read later than the check assumes |

## Details at 0.4.0

The manual has these in shorter form.

### Runs (promises.md)

All but `real-hosts` use the lab's stand-in switches. Clients discard 15% of the replies to submissions and retry, send some three times at once, and cancel 5%.

| run | what happens |
|---|---|
| `ahead`, `per-trace` | 53 faults of controllers, collectors, disks, clocks and switches, in each arming mode |
| `restarts-*`, `processes` | Switches restart with and without their records, or their processes are killed |
| `traffic-*`, `tickets`, `probes`, `rare-loss` | Bursts, wildcards, inbound flows, migrations, idle flows and loss of 1%, while nodes fail |
| `compact-*` | Plain VXLAN and full MTUs, with retransmissions, TTL resets and false marks |
| `real-hosts` | Ping and bulk TCP between two Linux hosts on plain VXLAN, whose agents are killed and paused |
| `health`, `zone-loss` | Switches die or are cut off; a zone loses power with the leader and a collector |
| `backlog`, `late-records`, `switch-clocks` | Records are held, also beyond the deadline; the switches' clocks step |
| `peak`, `overload` | 5,000 traces run at once; clients exceed the admission limit while the store is slow |
| `bulk` | A batch token floods `CreateTraces`, and three `WatchVerdicts` streams resume on random controllers |
| `support` | Webhooks, vague tickets, drop histories and a limited token, while controllers and switches fail |
| `archive`, `wrong-clock` | Retention under disk failures and wrong clocks |
| `operator` | Backup, restore, roles, tenants, revocation, invalid requests and the replacement of controllers |
| `upgrade`, with `--earlier-binary-directory D` | The last release is upgraded node by node under load, and one controller is rolled back. Its agents stay |
