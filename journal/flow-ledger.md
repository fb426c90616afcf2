# Judging a verdict against the tenant's traffic

## Problem

The checker judged only marked packets. ae698d2 said `no_loss` for flows that lose 70%, and every gate stayed at zero,
because each marked packet had indeed been delivered. The ledger had to know what happened to the other packets, at 40,600
switches and about half a million packet hops a second.

## Options for the ledger

| option | result |
|---|---|
| One event for each unmarked packet, as for marked ones | Not built. Exact, but a ledger part holds only some tags, and a packet that another trace marked belongs to the flow too. At 5,000 packets a second it is also 160 times the marks. |
| Counters read once a second, by the time of the event | Not built. A delayed packet falls into different periods at the two ends of a link, so the difference is noise of one delay times the rate. That is more than the 3 packets and 1% that the rule is about. |
| The send time in the payload as the period | Not built. It is the scheduled time, which a starved guest misses by seconds, and a reply carries that of its request. |
| **The period of entry, written into the frame by the first switch** | Chosen. It is in the Ethernet destination address, so fragments inherit it and the IP packet is unchanged. Two points' counts for one period differ by exactly the loss between them. |

A count is one byte that the writer increments in the memory-mapped event log, so it survives SIGKILL without a flush. With
periods of 250 ms it takes 5.6% of a switch process's CPU on `incident` (perf, 8 s, scale 0.05, busy machine). Only whole periods count toward a loss, so
the rule is lenient by up to 250 ms at each end of an interval.

## The cases on ae698d2, under the new rules

The released controllers and collectors, the released agent, one run each, on a machine with a load of 40 to 70 on 32 cores.

| case | wrong verdicts | first finding, or what else fails |
|---|---|---|
| `burst-loss` | 6 of 30 | `no_loss`, but the flow lost 8,615 of 12,000 |
| `stripped-marks` | 24 of 30 | the packet was not lost there |
| `slow-link-short-deadline` | 10 of 10 | the next step omits the switch of the largest group. The blamed link did not reproduce in this run. |
| `slow-reply-arming` | 5 of 10 | `no_traffic` of the replies is untrue; 9 misses |
| `lost-discovery-packets` | 1 of 1 | a lost packet is called a discovery packet |
| `shared-flow` | 286 of 500 | `no_loss`, but the flow lost 164 of 925 |
| `stalled-first-hop` | 2 of 2 | `no_traffic` is untrue; `no_loss` omits the stall |
| `first-hop-restart` | 0 of 2 | both expectations fail, and both are misses |
| `dead-router-behind-noise` | 20 of 20 | `dropped` with 6 proven and 294 unproven |
| `brief-outage-hides-denial` | 0 of 5 | one site only, which fails `site_count: 2` |
| `collectors-paused` | 15 of 100 | `records_incomplete` at a healthy switch; 4,126 records not attached |
| first 5 marks damaged, collectors killed for 40 s | 1 of 10 | a link that delivered everything is blamed |
| collectors killed while the flow runs | 4 of 10 | `no_traffic` is untrue |
| takeover by a standby | at least 2 of 10 | 293 of 300 "dropped" on a link whose packets the standby delivered |
| a link that recovers as the sample ends | at least 2 of 10 | `mark_lost` is untrue |
| `agent-outage` | 0 | 40 of 40 inconclusive |
| `reboot-loses-evidence` | 0 | 2 of 2 inconclusive |
| `long-waits` | 0 | 304 s for the dead router, 285 s for the leg, 61 s for the denial, excess 7.9 s and 11.7 s |

No gate catches `first-hop-restart` and `brief-outage-hides-denial`: the old verdicts are true of the short interval that they cover. Their expectations do.

## Rules that were wrong at first

- **"No replies were seen" passed on `slow-reply-arming`.** The reply sampler became live milliseconds before the verdict, so no reply entered while it watched.
  A watch now counts as at least 1 s, backwards if need be.
- **The next step had to name the switch.** "Change rule 22 of group default" does address the largest group. The rule counts as a name now.
- **`no_traffic` was judged by the guest's schedule.** In a starved run of `incident` the guests lagged by 80 s, and 6,358 verdicts counted as wrong. Those that
  were listed were all `no_traffic` for flows that had not sent a packet yet. The rule now reads what entered. The 64 wrong verdicts once seen in a starved `backlog` may have
  had this cause, but that history was not kept.

## The lab's own faults

- Clients gave up a minute after the deadline even if every collector was still down. The verdict was then missing from the final read, and present in a later
  read from one controller, which counted as changed. The timeout now starts again at the end of each outage.
- `up` ended a group's flows after the trace deadline, to bound the load. They now run until the lab ends, and are not counted.

## Nine million traces

`sustained` would need about 100 GB for the final reads alone, by estimate. `judged_share` keeps calls, evidence and ledger for a random share, and 32 bytes for each other trace.

## `incident`: the starting point and the new core

Scale 0.05 (2,032 switches, 4,840 traces), seed 1, one run each, on one machine with a load of 40 to 100 on 32 cores. Neither is a full-size
figure. ae698d2 ran with its own agent, and its switches lagged by up to 8 s, which is part of its waits. The new core's lagged by 0.3 s.

| | ae698d2 | facts and proofs | target |
|---|---|---|---|
| wrong verdicts | 48, most of them wording that omits the dead router or the leg | 0 | 0 |
| conclusive | 99.98% | 99.94% | 99.9% |
| all waits, p99 | 61.2 s | 34.7 s | 45 s |
| excess, p99 | 26.8 s | 1.9 s | 2 s |
| loss wait, p50 and p99 | 31.5 s, 58.1 s | 11.7 s, **26.9 s** | 12 s, 25 s |
| dead switch notice | never | 2.7 s | 15 s |
| dead switch wait, p99 | 299.9 s | **23.5 s** | 20 s |

47 of the 60 slowest lossy traces cross the gateway in both directions. The forward loss thins the replies, and marking goes on until they have about 66 marks.
Two earlier runs, at scales 0.1 and 0.03 with two switch processes, were worthless: the guests lagged by 80 s and 117 s.

The arrival rates follow from scaled runs too. At 310 a second `peak` had 241 to 292 traces marking, or 4,800 to 5,800 at full size, with sampling noise of about 6%.
At 440 a second `incident` had 255 to 325.

## What the new core's first runs found

In the product:

- `restarts`: `no_loss` left out the restart of a middle hop, during which the flow lost 20 of 611 packets.
- `starved-hosts`: `mark_lost` for a link that loses 20% while its delay ramps up.

In the lab:

- The headline had to name every restarted switch. Only those of a first or last hop change what `no_loss` covers.
- `hop_stalled` at a first hop of replies counted as untrue when the machine had really starved that thread. The ledger now records stalls of each worker.
- The reference answered with a `no_loss` that the new rules reject, after a stall of 70 s and on 2 packets of a flow that loses 20%. That gave 317 false misses.
- Nine case clusters with three controllers each lost their quorums on two shared cores. With one controller each and four at a time, the cases take 146 s.

Left as it is: in `restarts` and `reboots` the misses that were inspected are mostly restarts in a trace's first seconds. The reference is still waiting for its slowest hop then, and
escapes the restart by luck, while the product already marks. Starting the reference earlier would raise both scenarios' shares without any change to the product.
