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
