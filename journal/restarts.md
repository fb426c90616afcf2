# Staying conclusive when hops restart

## Problem

`restarts.yaml` restarts about 100 switches during 600 traces. No verdict was wrong, but only 93.4% of the answerable traces were conclusive, against a
target of 99%. Nearly every miss was `hop_restarted` on a healthy path.

## What helped

Each row adds to those above. The figures are single runs on a loaded machine, and the seeds differ from the third row on.

| change | conclusive, arming ahead | per-trace |
|---|---|---|
| First version (seed 1) | | 93.4% |
| Proofs fetched at the first sign of loss; marking pauses while a hop's connection is down; the first driver finishes before the second (seeds 1, 2) | 95.1%, 98.0% | 94.9%, 96.9% |
| Hints asked before the first mark (seeds 1, 2) | 94.6%, 97.1%: no gain | 94.5%, 97.3% |
| An epoch that ended before the first mark no longer hides a first arming; arming hints are waited for; the reference tracer corrected | 98.2%, 98.7% | 98.2%, 98.6% |
| Hints checked until the first grant; with per-trace arming only the likeliest is waited for | 98.0%, 99.1%, 99.8% | 98.0%, 98.5%, 98.9% |

Wrong guess: I took the misses at one load balancer for traces that started while its agent was down, and built the hint check for them. They were traces
that were running when it stopped. The stand-in forwards no mark without an agent, but the reference tracer assumed that it did, and called them answerable.

Waiting for every hint under per-trace arming was worse than not waiting: with a tenth of all rules slow, one of ten hints nearly always is, and the later start
ran into more restarts.

## The first dead end

A packet that meets a restart of the first or the last hop, or a forwarding gap, stays unproven for good, and `no_loss` needs every packet proven. The reference
tracer obeys the same rule. It starts only when the slowest hop's rule is live, often seconds after we do. A restart between the two starts spoils our sample and
not its own, and counts as our miss. The reverse happens about as often and earns nothing: in five runs with 49 misses, we answered 93 traces that the reference
could not.

| option | why not |
|---|---|
| Start a new sample after a restart, and call the earlier packets discovery | It would reach the target. But a packet that a restarting hop really dropped would vanish from a `no_loss` verdict. Only packets before the path's *first* arming may leave the sample. |
| Keep records and sampler state in shared memory across a restart | It saves only first-hop restarts, about a third of the misses, and a switch that loses its rules seldom keeps its memory. |
| Start marking as late as the reference does | It makes every trace seconds slower to suit a metric. |
| Thin out the scenario's restarts | That changes the test and not the product. |

A stricter checker, whose reference no longer pays for the standing rule after a restart, calls more of these traces answerable. With it, ten fresh seeds gave 96.5% to
98.2%: 130 misses, and 192 answers that the reference could not give. No tracer that loses the records can avoid these: with arming ahead it cannot
even know when the reference starts.

## Records that outlive the agent

Wrong guess, in the table above: that kept records would save only first-hop restarts. They save last-hop restarts too, if marking stops before the next packet reaches the
unarmed hop. And the usual restart of a virtual switch is that of a process, in a crash or an upgrade, which a file on a tmpfs outlives.

| design | why or why not |
|---|---|
| Write each trace to a file on a timer | The tail is lost, so the first hop cannot say which IDs it never used. |
| A copy of each record in a mapped log | Doubles the agents' buffers, by calculation to about 0.9 GB in `backlog` against a limit of 0.7. |
| Keep only the marked count and a bitmap of deliveries | A second kind of evidence, and no help for a trace that loses packets. |
| **The record chunks themselves lie in a mapped file** | No copy. It costs a 24-byte header in each chunk of 512, and an estimated 100 bytes of tables for each trace. |

A mark and its `arrive` record are made under one lock before the packet is sent, and the record count is stored last. An ended epoch without a gap therefore
marked exactly the IDs that it has records of, and the rest of its grants are proven unused. It gets no watermark, because packets may have been queued, so its
silence still proves nothing. After a power loss any page may be old, so the file carries the boot ID.

Recovery keeps at most three quarters of the buffer. A full one would refuse the subscription that a collector needs in order to fetch from it.

`flock` failed the test that kills a process: the lock outlived `wait`, apparently until the kernel had freed the mapping. A POSIX lock does not.

Each row adds to those above. Fresh seeds, 600 traces a run, on four cores of a busy machine; the third row ran two at a time. No change was measured by
itself, and from the fifth row on the differences are within the spread of the seeds.

| change | misses, arming ahead | per-trace |
|---|---|---|
| Before (ten seeds) | 13 on average over both | |
| Record files | 6 | 3 |
| No packet is sent past a closed connection for 10 s; a failure pauses marking in the same iteration of the event loop | 4, 4, 3 | 6, 8, 5 |
| A hangup wakes the event loop; the lab's restart without a gap no longer strips marks for an instant | 0, 1 | 5, 4 |
| Discovery waits for a restarting hint; an epoch that ended unconfirmed shows until when it was unarmed | | 3, 3, 4 |
| Only the packets that passed the hop at which one vanished leave the sample; the first discovery packet waits too | | 4, 2, 5 |
| Marking pauses again when packets vanish at a refusing hop; proofs start anew after a pause; an unarmed hop is asked when a packet names it | | 5, 1, 7 |
| A first hop that restarted before its first mark allows discovery packets (ten seeds in each mode, on cores of their own) | 0 to 5 | 0 to 5 |

What is left is the one packet that is marked in the millisecond before the pause arrives, at 30 marks a second.

## What this did to the test

`restarts.yaml`, the checker's rules and the reference tracer are unchanged, and the reference gets no benefit from the file. But the lab's `restart` used to lose the
records, because they lay in the process, and now leaves the product's file alone, as `kill` leaves a controller's disk. That is an easier fault than before.
The harder one stays as `loses_records`, in half of the simulation's restarts and in `reboots.yaml`, which is the old scenario exactly. Its gates must be zero,
and it still misses 99%, for the reason above.

## A deadline that two collectors disagreed on

`smoke` failed at random, in 10 of 48 runs on starved cores: a dead hop was reported as `records_incomplete`, with one packet marked. The trace waited ten seconds for
the dead hint without a write. A collector that restarted meanwhile took an unwritten trace for a new one, and began to mark after the real end of marking.
It then asked for a second driver, which knew the true age, found the deadline passed, and decided before it had fetched a record. A collector now
takes a trace for new only if it watched its creation, and a driver that takes over has five seconds to fetch. A collector that started also gave every trace 15 s, which made
verdicts up to 16 s late with right clocks; only a trace without a grant now gets that.

## A record that only the ledger had

Once the checker demanded the recovered records, one of the next five runs lacked one: the last leave before a restart. The ledger had noted the packet, the agent was
closed, and only then came the hook. Lost records had hidden that race. The stand-in switch now closes its agent only between packets.

## `reboots` after the wait for late packets

Seeds 32001 to 32004 had 9, 9, 12 and 9 misses on 2ddf594, and 17, 11, 15 and 10 on 3f225f8, all of the latter `hop_restarted`. The two series did not run under the same load, and four runs
cannot tell a regression from noise. It has not been analyzed.

`restarts` itself had 99.06 to 100% on seeds 31001 to 31010 of 3f225f8, and 98.72 to 100% on seeds 36001 to 36010. Seed 36010, arming ahead, is the one below 99%; it has not been analyzed.

## Replacing provisional packets

With flow counts and the stricter checker, `restarts` was 96.9 to 99.6% conclusive and `reboots` 94.8 to 98.3%. The original `agent-outage` case failed, and its copy in the tests had been made to pass by pausing the traffic.
The 22 misses of `reboots` with seed 101:

| misses | cause |
|---|---|
| 7 | The first hop rebooted, and could not say which of its IDs it had used. |
| 7 | The last hop rebooted, with the records of up to 300 deliveries. |
| 3 | One or two marks met a router without an agent in the 10 ms before the pause. |
| 2 | A search packet had begun the counts, so they were partial and could not bridge a later restart. |
| 3 | A hop in the middle stopped forwarding for 2 s. |

| option | why or why not |
|---|---|
| Flush the last hop's records at once | Records take 0.2 s at the median and 2 s at worst, so at 30 marks a second a reboot always takes some. One unproven packet rules out `no_loss`. Not built. |
| Small rolling grants | The last one is still void, and each costs a write. Not built. |
| A faster pause | 4 of 40 traces failed at 10 ms. At 1 ms a third of the case's runs would still fail, by calculation. Not built. |
| Call a stripped mark delivered if the counts balance | It helps only the third row, and a delivery would no longer need a record. |
| **Declare the first IDs provisional, and let later packets replace them** | It is the rerun that the verdict would ask for, made within the same cap. |

The first table of this entry rejected that: "a packet that a restarting hop really dropped would vanish". Three things have changed. Grants declare the packets beforehand, the headline discloses the restart of a first or last hop,
and counts show what a hop in the middle lost. So packets are replaced only where the disclosed time or exact counts account for them ([verdicts.md](../internal/verdict/README.md#replaced-packets)). The last 66 IDs are never provisional, so a fault that lasts still shows.
They also replace "half of the cap" as the second grant, so a trace makes as many writes as before. The cost is that a reboot of the first hop may void 234 IDs instead of 150.

The checker had accepted any declared packet. It now requires of a provisional one a real restart or unarmed hop, a mark outside the covered time unless it was delivered, and enough later deliveries.

What went wrong on the way:

- With no packet logged, "a third of the marks" was 0. A second driver replaced all 234 void IDs and ended at once, without fetching a record. Replaced packets now wait for the hops like unproven ones.
- 28 of 4.7 million simulated schedules replaced a packet that they should not have, or that the checker could not justify. The packet was delayed for seconds before the last hop restarted, lay before the first anchor, was hidden by the allowance for reordering, or was
  dated at the submission for lack of a clock. Each is now a condition and a script.

## Each change by itself

Each row adds to those above. "Simulation" is the conclusive share of the first 2,000 schedules, whose caps are mostly under 30. Stricter premises landed between the rows and cost about as much as these gained, so each row gives its own before and after.

| change | simulation, % | elsewhere |
|---|---|---|
| Provisional packets | 88.21 to 88.81 | `agent-outage`: 4 of 40 traces inconclusive, to 0 in 3 runs. `reboots`, seed 101: 22 misses to 8, apart from 2 that a crash of my own caused. |
| Grants when only the replies' reserve is left | 88.81 to 88.87 | Two traces that paused until their deadline was near now end in 1 and 5 s. |
| One fewer search packet where the reply has an ID | 88.81 to 88.81: no gain, removed | |
| No pause while a healthy hop in the middle arms again, and a longer one for an agent that ends twice | 89.28 to 89.22, in 3,000 schedules | No gain in the share that 40 runs could show. It is kept for the wait: behind a rule that takes 9 s, the verdict comes after 12 s. |
| Shares for the connections of a wildcard behind a NAT | not measured | 83 to 146 marks of a cap of 150, for 38 grants instead of 12. |
| A restarted first hop waits for its unused IDs | not measured | 95 to 200 marks of 200, with its records held for 3 s. |
| The receiver's own drop count verifies marks | 87.77 to 88.02, in 5,000 schedules with stripping links | 5 misses to 0 in 40 scripts with a reordering queue. See below. |
| Destroyed marks do not count toward an early end; the sample waits for a silent hop that arms per trace | 88.30 to 88.42 | 24 proven packets to over 60; 91 packets left out to under 38. |
| The forward sample decides if no replies flow after a restart | 88.42 to 88.74 | |

Of the simulation's remaining misses, 97 (1.6 points) have a cap of 1 under per-trace arming, whose one packet must find the path. 100 more are `no_loss` on a small sample, mostly because search packets took part of the cap.
The reference knows the path for free. Counting delivered search packets as part of the sample would gain up to a point, but the lost ones are left out, so it would overstate the confidence.

Wrong guess: I expected the replacement to be enough. 40 runs after it had a mean of 98.7%, and 40 after the next five changes 98.5%, because the rules for links had become stricter meanwhile. Then two fifths of the misses were a stalled or paused router
whose queue overflowed at the very start or end of a sample. No anchor lies on the far side of those marks, and the counts at the two ends cannot tell them from stripped ones. `hot-gateway-overflow` had the same reason for 184 of 5,000 traces: reordering
explained away the 10 to 20 packets that a sample of 80 missed. The receiver knows that its NIC discarded packets, and when. That now verifies the marks, under one more assumption: a link does not strip just those marks at just that time.

The first version of that rule verified every mark before the receiver's last discard, and 2 of 26,000 schedules then counted stripped marks as lost: the link stripped marks while the stalled queue was still filling, or after it had drained.
The agent does not say when an overflow began, so the rule for the ends now covers only the last transit bound of it.

## Where it ended

| series, 10 seeds in both modes | `restarts`, % | `reboots`, % | wrong verdicts | `hot-gateway-overflow`, % |
|---|---|---|---|---|
| Provisional packets (seeds 200 to 209) | 97.9 to 99.6 | 97.7 to 99.6 | 3, each `unsampled_loss` at the wrong hop after two faults | |
| Five more changes, and stricter rules for links (300 to 309) | 96.5 to 99.6 | 96.2 to 99.4 | 0 | 96.32 |
| All changes (7100 to 7109) | 95.9 to 100 | 95.4 to 100 | 0 | 99.96, 99.94 |

The seeds differ between the rows, and one fault at a busy router makes 10 to 20 misses, so the rows cannot rank the changes. The target of 99% in every seed is missed.
Stalled and paused hops are still half of the misses, but no longer as `mark_unverified`. In 117 the hop restarted after its queue had overflowed. Two seeds restart the busiest router 2 s after its stall, before the late-arrival margin has passed,
and an ended epoch gets no watermark. The reference does not model that overflow, and calls those traces answerable.
A third of the misses are real loss at a hop in the middle that stops forwarding before the reference begins to mark. `no_loss` would be wrong, and no hop can be named, so only a later start would avoid them.

Open, from runs of the independent check: replies can take the forward direction's IDs while it searches for the path (1 forward mark beside 14 replies), and 40 connections behind a NAT still leave a third of a small cap unused.

## After the bug fixes of 0.4.1

| seed, two runs at a time on 3 cores | `restarts`, % | `reboots`, % |
|---|---|---|
| 11 | 97.92 | 98.09 |
| 12 | 99.05 | 98.33 |
| 13 | 99.24 | 99.25 |

Every gate was zero. Before the shared queue of fingerprints, seed 11 gave 97.88 and 97.17. The 43 misses:

| misses | cause | why it stays |
|---|---|---|
| 14 | `mark_unverified`. In seed 11, with 13 of them, a stall and a pause stop the busiest router for 6 s, and its socket overflows | Most of these traces began in that time, so its ring probably started after the backlog. Others ended in it, and later packets mask the deficit of unmarked ones |
| 11 | A first or last hop stopped forwarding after the submission | The flow lost packets then. Where the outage ended before the first mark, `no_loss` would be true of its period, and still mislead. Not changed |
| 18 | Others, most with a hop in the middle that stopped forwarding while marking paused for it | The counts show the loss, and no mark names a site |

Rings also ran out of their 128 free entries in the burst after a stall. With only a stall of 6 s and 175 traces, one run each, the misses fell from 8 to 3 with the shared queue and the other changes since.
