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
