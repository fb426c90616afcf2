# Starved hosts and late packets

## Problem

An overload run blamed a healthy link twice (headroom.md). 5e169e8 fixed the inferred cause, and nothing had confirmed that on real
processes. Two gates had also failed in starved runs of `open-vswitch.yaml` that kept no history (flaky-tests.md).

All runs here had 3 cores of a shared 32-core AMD EPYC VM. A *stall* is six busy loops at nice -20 on each core, for 0.5 to 6 s,
about every 8 s. The kernel has no netem, so links are delayed by the lab's `link_delay`, whose delays add up.

## Reproduction

Starvation alone does not reproduce it on one machine. On loopback a packet is in the receiver's socket as soon as it is sent, and the
watermark drains that socket. The mix of `headroom.yaml` at scale 0.01 (900 traces), with stalls, a SIGSTOP of 1 to 3 s of a switch process
every 4 s and three labs side by side, made guests lag by over 60 s. None of the three builds below gave a wrong verdict there.

`starved-hosts.yaml` adds links that exceed the transit bound. The table gives wrong verdicts for seeds 1, 2 and 3, of 90 traces in each group. The
switches were those of 2ddf594 in all runs, and the runs of one seed shared the cores (seed 1 of the last column ran apart).

| group | parent of 5e169e8 | 2ddf594 | with 3eb1292 |
|---|---|---|---|
| `delay-and-backlog`: 2.25 s from mid-sample on, and a queue at the receiver | 7, 22, 45 | 0, 0, 0 | 0, 0, 0 |
| `abrupt-delay`: 3 s near the end of the sample | 33, 15, 14 | 31, 9, 2 | 0, 0, 0 |
| `gradual-delay`: 0.5 s more in each second | 4, 8, 20 | 4, 1, 2 | 0, 0, 0 |
| `rare-delay`: 1.8 s for 0.5% of the packets | 5, 2, 4 | 1, 4, 0 | 0, 0, 0 |
| `delay-from-the-start`: 3.8 s, at 100 marks a second | 89, 81, 55 | 89, 78, 50 | 0, 0, 0 |
| `loss-and-gradual-delay` | 8, 1, 21 | 6, 0, 0 | 0, 0, 0 |
| all 720, with `healthy` and `loss` | 146, 129, 159 | 131, 92, 54 | 0, 0, 0 |

The first row is the case of the overload run, so 5e169e8 does fix that mechanism. It was one case of a larger kind. A slow link was recognized only
from a packet that had *arrived* provably late, and the verdict came one transit bound after the last packet. If the delay began within that time, or
stayed just under the bound until then, no such packet existed yet.

## Options

| option | result |
|---|---|
| Raise the default transit bound to 5 s | Not built. Every loss on a link would wait 4 s more, and the target for excess is 1 s. |
| Share slow links among a collector's traces | Not built. Two traces seldom share a link at one time, and the first trace on it would still be wrong. |
| Wait twice the longest transit seen | Not built. It covers a gradual rise, and no abrupt one. |
| Wait longer only for packets that no later one has overtaken | Not built. It assumes that a link keeps the order, which `rare-delay` does not. |
| **Wait 4 s more for the oldest vanished packet of a link, and for all of them once a packet took half the bound** | Chosen. |

One packet that stays missing suffices to name a link, and the oldest has usually been missing for most of the sample. If it arrives, the
link is known to be slow. The overload run's packets were up to 2.7 s in transit, and 4 s is a guess with some slack; no other value was measured. It is free
in a total loss at 10 marks a second, whose 66 packets take 6.6 s, and costs up to 1.8 s at 30.

The wait is in the tracer and not in the verdict function. Stored evidence verifies as before, and a receiver that fails during the wait does not cost
a proven verdict. The price is that a wait which is cut short falls back on the transit bound.

The first version missed a cancellation between two reviews: the verdict was made from newer evidence than the decision to wait. A sweep of the cancellation's
time passed by luck, until a hop with late records made reviews rare. The tracer now reviews before its stop timeout ends a trace.

### Cost

3eb1292 against its parent, side by side with seeds 1, 2 and 3.

| load | figure | before | after |
|---|---|---|---|
| `peak.yaml` at scale 0.05, with 40 s of arrivals (600 traces) | excess p99 | 0.34, 0.55, 1.39 s | 0.37, 0.64, 1.19 s |
| | wait p50 of total loss | 9.10, 9.24, 9.35 s | 9.07, 9.39, 9.63 s |
| | collectors' cores | 0.21, 0.24, 0.25 | 0.22, 0.25, 0.26 |
| `rewrites.yaml` at scale 0.5 (314 traces, 30 marks a second) | excess p99 | 1.41, 1.84, 1.10 s | 1.35, 1.18, 1.17 s |
| | wait p50 of total loss | 5.36, 5.09, 5.34 s | 5.86, 5.69, 5.12 s |

A trace whose only losses on a link are in its last 4 s waits up to 4 s more. Marking also stops 6 s before the deadline, in place of 4 s, but never more than a quarter of it.

### What remains

`experiments/simulate-slow-links.patch` makes half of the simulation's network faults a link delay of up to 4 s beyond the bound. In 3,000 schedules
with 14,509 traces:

| wrong verdicts | margin 0 s | margin 4 s |
|---|---|---|
| A link that lost nothing is named, at the end of the sample | 561 | 3 |
| The same, at the deadline | 23 | 15 |
| The same, after a cancellation | 13 | 0 |
| A link that lost packets is also blamed for late ones | 12 | 4 |
| An untrue inconclusive reason | 12 | 8 |

The first 1,500 schedules were shrunk and read. Each failure at the deadline had a deadline of 10 s. In each at the end of the sample, the receiver restarted during the wait.
docs/verdicts.md lists these limits. Without the patch, the simulation keeps links within the bound.

## Starved tests

`smoke` (6 runs), `late-records` at scale 0.3, `cases`, `tickets` and `starved-hosts` (1 each) had all gates at zero under stalls. Two runs of `smoke` ended `unreachable-hop` as
`sample_incomplete`, which was true: no packet had been marked 15 s after the submission, and the deadline is 20 s.

`open-vswitch` ran 12 times before the changes below, with 3 to 5 labs side by side, and 9 times after them, with 3. No verdict was wrong. Three of the first 12 ended without a score: two
captures were incomplete, and one store never became ready. With 4 or 5 labs, the switches at nice -10 left the controllers almost no processor time.

| failure | cause | fix |
|---|---|---|
| Records that "were never generated", and missing ones of another trace (2 runs) | **In the product.** Open vSwitch sent packets with an earlier packet's mark, also one of another trace; see below. | 89bd55f. Not seen in the 9 runs. |
| Guest packets lost in `hv-a`, up to 2 minutes after the kill (3 runs) | Replies on connections whose client had sent nothing that restored the NAT session. They were recognized only after the client's stop. This fits the 2 packets of flaky-tests.md. | A reply is excused if it is untranslated, the NAT has restarted, and the client has stopped or sent nothing since. The 9 runs had a first version without the last condition, which would have passed a NAT that never restores a session. |
| Guest packets lost in `ovs-nat`: 679 before the first trace, and 50 that were sent 2 s before the kill | Inferred from the times: a full socket in a stall, and packets that still waited in it at the kill. | None. The summary now says where and when. |
| 5 guest packets lost after `router`, 25 s before the first trace | Probably ARP for the stalled Open vSwitch behind it: see flaky-tests.md. | A permanent neighbor entry. |
| Leaked rules and 76 unattached records (2 runs) | A verdict came up to 55 s after the deadline, and the attachment period is 5 s. The leases had expired, so each request opened a new epoch. The rules were gone, but the lab's proxy sees only releases. | None in the lab. |
| Unmet expectations, mostly `hop_restarted` (8 of the 9 runs) | The first traces had not ended by the kill. The verdicts were true. | None. |

With the final check, 4 more runs passed: one in each arming mode, with and without stalls. Two of the first runs lost 338 and 495 guest packets before the lab could say where. The 300 unattached records of flaky-tests.md did not come back.
A failed Go test of the lab now keeps its logs and history in the temporary directory, and prints where.

### Shared marks in Open vSwitch

The history showed packet 10 three times at the hop behind `ovs-nat`, and packets 11 and 12 not at all. They had passed just after its restart. A datapath flow holds the whole
tunnel header to send, and matches only the bits that the pipeline read. Only the log table read the whole mark, which left two cases:

- Between the mapping of the option and the base flows, nothing read the mark. These were two runs of `ovs-ofctl`, and a stall can come between them.
- An unarmed switch read only the bits that incrementing the hop index changes, so two marks that agree in those shared a flow.

Every hook now reads the whole mark. A bundle cannot hold a mapping, so the agent sends the mapping and one such flow in one write on its own connection. Each case has a test that failed before.
If the operator deletes the agent's flows, the first case holds until the agent restores them.
