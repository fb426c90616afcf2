# The lab's zone loss

## Decisions

| question | choice | rejected |
|---|---|---|
| What does a switch without power do to TCP? | A socket filter discards every segment, and open connections are held until the power returns | `kill` resets connections at once, which tells the collector what a real outage hides |
| And a controller or collector? | SIGSTOP, then SIGKILL and a start at the end | SIGKILL, for the same reason. Its kernel still acknowledges segments, and its page cache survives |
| How does a pair fail over? | The partner takes over the tunnel address, so senders still log the dead switch. It also gets the flow's faults | Routing new flows to the partner would hide the case for which failover groups exist |
| Which rows count in `incident_row_count`? | The worst read from the notice until the power returns | The first read has only a handful of switches, and passes with any grouping |
| How is "without automation" run? | The whole plan is drawn, and the group is then removed | Another scenario would draw other flows for the engineers |
| Where are the clauses? | `targets` in the scenario, over the report's keys | Go code for one scenario |

An early version gave 0 rows, and so met that clause, in a run that never showed the zone. The count is now infinite then.

## What the first runs showed

At `--scale 0.05` and 0.03, on Geneve with space for the 16-byte mark, before the product's work on this scenario. Every gate was zero.

- **Only 37 to 42% of the traces are live.** Both hosts, and any NAT or load balancer, must be outside the zone. So a flood of 3,000 a second has about 1,100 live ones, and
  their verdicts lag by 10 s. The first minute had 755 to 760 verdicts a second, scaled. To reach 1,000, traces that need a dead switch must end before its 60th second.
- **89% of the live traces were conclusive.** A lossy link into a pair with a dead member is 12% of them, and under a quarter of those were answered.
- `dead_switch_wait_p99_s` was 53 to 60 s.
- The acknowledgement p99 stayed at the clients' failover delay of 0.7 s for the whole outage.

## On 32 vCPUs

An idle AMD EPYC VM, one run each. The host took up to 4 of its cores in the first two. The shortened run has a 90 s outage and 110 s of arrivals.

| | `--scale 0.406`, a16ab61a, seed 4101 | the same, shortened, a later build, seed 4102 | `--scale 0.2`, that build and seed |
|---|---|---|---|
| 1. gates | **16 wrong verdicts** | zero | zero |
| 2. conclusive, worst overlay | **84.1%** | **87.5%** | 99.5% |
| 3. engineers: refused; acknowledgement p99; wait p99 | 0; **2.8 s; infinite** | 0; 0.87 s; **infinite** | 0; 0.44 s; **64 s** |
| 4. verdicts a second; wait p99; small tenants refused | **130 of 406; infinite; 19,995** | **166; infinite; 430** | **185 of 200**; 23 s; 0 |
| 5. notice; rows; dead switch wait p99 | 9.7 s; 1; **111 s** | 9.5 s; 1; **104 s** | 9.7 s; 1; 18 s |
| 6. marks a second | 8,746 | 10,016 | 7,204 |
| 7. cores; GiB | 13.2; 10.2 | 14.9; 10.9 | 14.1; 8.2 |
| the guests' largest lag | 8.8 s | 13.9 s | 1.2 s |

**`--scale 0.406` does not fit.** The machine had 25 to 29 busy cores, 17 of them in the switches, and the switches' queues discarded about a million datagrams. Only two of
the 16 wrong verdicts were printed. Both are untrue reasons at routers, `mark_lost` and `records_incomplete`, and their cause was not found: the history was not kept.
The comparison without automation was not run.

At `--scale 0.2`, 64 of the 92 misses are `mark_unverified`. Where such misses were inspected, at a smaller scale, a link lost 2% of a sample of 60.

## Wrong verdicts under overload

A shortened run at `--scale 0.12` on 5 cores had 12 wrong verdicts and 223 unattached records. The history of the run above is lost, so that these were its causes is an inference.

| finding | at fault | cause |
|---|---|---|
| `mark_lost` | Product | A late claim left an equal marked packet unlogged, and the mark was taken for stripped |
| Unattached records | Product | A sender's leaves were released while a claim at its receiver was open |
| `tracer_unavailable` | Checker | It was true. The checker now accepts it for a node that waited for a CPU longer than it ran |
| `tracer_unavailable` for a dead first hop | Product | The reason now names the switch |
| `records_incomplete` (not reproduced) | Checker | An agent that evicts held visits declares its claim incomplete, which the ledger did not record |

## The engineers' slowest 1%

- A switch of the path dies after the reference's sample and before the verdict, and the trace waits 60 s for it. Such traces stay live: a definition that excused them depended on the product's own wait, and was reverted.
- A standby stops or returns during the sample. Its counters then cleared no mark, although the sender's echoes did; they now count for each mark.
- A standby stops while a query about fingerprints is open. That wait was charged to the live receiver, so it lasted until the deadline. It now ends after 70 to 90 s in the simulator.
- An offloaded flow gets one mark for each burst, and takes about 20 s.

Still inconclusive in the simulator: a link that loses every packet while the address returns to its first holder (`mark_unverified`).

| 5 saturated cores, one run each | gates | verdicts a second | automation's wait p99 | engineers' acknowledgement p99 | their wait p99 |
|---|---|---|---|---|---|
| Before, `--scale 0.07`, seed 4101 | zero | 68.7 of 70 | | | infinite |
| After, `--scale 0.06`, shortened, seed 4102 | zero | 76 of 60 | 18.9 s | **1.44 s** | **infinite** (1 miss of 47) |

The second was scored with the reverted definition. [Dormant traces](dormant-traces.md) and [the start limit](start-limit.md) describe its changes.

## The full run with seed 5107

On 26 machines whose hosts took up to 3 cores of each, at 73cea6b4. These findings are from 276 traces of its history.

- **The one wrong verdict** was `hop_unreachable` for a trace that began 6 s after the power returned, and ended within 3 s without a dial error. The switch was still listed as down, and its dial probably waited for its turn.
  For 2 minutes after a zone's return, a switch of it now needs a new failure. A unit test covers that; the run was not repeated.
- **Engineers' misses.** The 14 that the report lists are `hop_unreachable` from the run's first 20 s, before or at the loss: a switch of the path died after the reference's sample and before the verdict.
- **About 4,000 traces took 270 s,** which [late-advances.md](late-advances.md) explains. Of the 120 in the excerpt, all began in the 27 s around the loss, 89 have `mark_unverified` packets, and 118 ended 85 to 105 s after the return.
  The three that were read had lost packets on a link to a pair with a dead member. In their last 40 s their collector advanced them only every 3 to 10 s, mostly with a timer 1 ms ahead.
  That is the timer of `awaitFingerprints`, so a query may stay open and repeat the analysis at each answer. They may also have waited for a standby whose outage was never verified.
  The simulator ends such traces after 65 to 90 s. A stored verdict lacks the premises that were pending, so the next step is to log them for a trace that has been in its proof phase for 100 s.

## A question for separate machines

With the three livelocks of late advances removed, does any trace of the full-size `zone-loss` still wait for minutes, is every gate zero, and how much longer do engineers wait than without automation?
One machine cannot run 100,000 switches, or cut a node's power.

Three runs on 35 VMs of 8 cores, with 5 ms between the zones' nodes. The switches lost power at 20 s. The machines of the leader and of two collectors were cut off and lost power at about 26 s, and at 21 s in the last run.

| | 4e48e044, seed 6101 | a091fbe7, seed 6102 | a091fbe7, seed 6102, without automation |
|---|---|---|---|
| acknowledged traces | 160,948 | 210,882 | 1,152 |
| gates | 1 untrue reason | 1 untrue interruption | zero |
| conclusive of live: all; engineers | 98.5%; 96.8% | 97.4%; 94.4% | 94.3% |
| engineers: acknowledgement p99; wait p50; p99 of all waits, s | 1.4; 12.2; 75.9 | 0.8; 12.3; 71.3 | 0.1; 10.5; 73.0 |
| verdicts a second in the flood | 997 | 1,307 | |
| refusals of small tenants | 63,351 | 24,216 | |
| wait p99 through a dead switch, s | 22.6 | 44.7 | 21.4 |
| longest wait of an answerable trace, s | 84 | 285 | 74 |
| peak cores; GiB | 24.4; 14.8 | 27.9; 18.2 | 3.2; 3.2 |
| the guests' lag, s | 2.7 | 7.6 | |

| seconds, at a091fbe7 with automation | p50 | p90 | p99 | last | mean of the slowest 1% |
|---|---|---|---|---|---|
| Acknowledgement | 0.05 | 0.41 | 2.2 | 5.6 | 0.2 |
| Arming, with the collectors' queue | 3.8 | 16.8 | 39.3 | 53.5 | 31.8 |
| Marking | 6.4 | 11.2 | 19.8 | 281 | 14.7 |
| Proof | 4.2 | 9.9 | 19.8 | 64.4 | 8.8 |
| **Wait** | **18.0** | **34.3** | **50.7** | **285** | **55.5** |
| The reference tracer | 9.6 | 11.9 | 14.7 | 31.3 | 10.1 |

- **The long proofs are gone.** The slowest 1% now wait in the collectors' queue. One engineer's trace, begun at the zone's return, was in its marking phase for 281 s and ended `dropped`; its cause is unknown.
- **The first run's gate** was the checker's error: the switch had itself declared its claim incomplete (e169b7ed).
- **The second run's gate** is a `hop_stalled` interruption of 1.1 s at a host, of which the lab has no record. Whether that stand-in really stalled is unknown; the guests lagged by up to 7.6 s.
- **Engineers' misses do not come from the flood.** Without it they are as many: 12 of 34 began before the loss, and 22 are `hop_restarted` around the return, from the doubt about compact arrivals after a restart
  ([compact-attribution.md](compact-attribution.md)). That doubt came after the first run. Its wait p99 is infinite with and without automation, so the relative target has no value.
- Each run had other VMs, so the columns' throughput does not compare the commits.
