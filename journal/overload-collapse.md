# The collapse under overload

## Problem

The whole `incident` did not end within 540 s on 32 cores. Starved stand-in switches used eight times the CPU time for as many datagrams, and the checker
rejected hundreds of `hop_unreachable` verdicts. These turned out to be two collapses with different causes.

## Starved switches: a storm of handshakes

`incident --scale 0.2` with 40 s of arrivals and a deadline of 100 s, seed 1, with all four switch processes on **one** core and the nodes on others. That is about a
fifth of what the switches need. One run each, on a shared Xeon VM.

| version | TCP connections opened a second, at most | datagrams | conclusive | rejected `hop_unreachable` | unattached late records |
|---|---|---|---|---|---|
| Failover groups only | 1,354 | 418,000 | 6.5% | 2,164 | 13,087 |
| Slow connections are kept | 387 | 1,233,000 | 34% | 293 | 3,964 |
| And timeouts follow round trips | 379 | 869,000 | 34% | 130 | 26 |

A handshake had 5 s, and a connection 5 s without an answer. Each timeout discarded the agent's work and asked for it again, so the agents did little but
handshakes that had already been given up. The same would keep a real agent that needs 6 s for a handshake unreachable for good.

- **Silence is reported, but the work is kept.** While the switch's kernel acknowledges the traffic, a new connection cannot help. Health and the traces learn of the
  failure at the same times as before.
- **Timeouts follow round trips.** A late switch got each request up to six times, and after 3 s from a second collector too: 8,100 drivers for 3,500 traces.

### The rejected verdicts

Of the first run's `hop_unreachable` causes, 98.6% stated a silence of 5 s or more, and 88% came from a timed-out dial. The switches had indeed not answered, so the words were
true. The checker accepts that reason only after an injected fault, and it was right in substance: the collector's own timeouts kept a live switch from answering.

With a fifth of the CPU time that they need, switches still lag by two minutes, because a stand-in's worker also accepts its connections. Two later runs of that
setup had 183 and 1,177 rejections, the second beside a full CI run, and 72 and 1,703 unattached records. The examples that were read stated silences of about a minute. No collector
can tell that from a frozen switch, and the ledger does not record whether a starved agent answered, so **this setup still fails the gates**. The checker was not changed. With two cores
and the scenario's deadline of 300 s, every gate was zero and 85% were conclusive.

## Full size: more work than the machine has

The whole `incident` on an AMD EPYC VM of 32 vCPUs, one run for each row, each with the changes above it. There was **no storm**: at most 680 connections a second were opened, as
before the collapse. At 440 traces a second the switches need about 18 cores and the nodes 9, and the machine is full. Traces then last longer. Each running trace costs the
collectors reviews in every second, and each flow sends until its verdict, also while its trace is refused or waits.

| version | verdicts a second once overloaded | datagrams a second | result |
|---|---|---|---|
| 0.3.0 | about 75 | 1,280,000 after 110 s | Stopped after 150 s |
| Failover groups | 105 | 1,600,000 | Half of the traces undecided after 420 s |
| Slow connections kept; guests skip overdue packets; 5 queues for the gateway | 83 in the one interval measured | | Stopped at 18,000 running traces |
| Timeouts follow round trips; verdicts get twice the time of other work; collectors queue new traces | 170 | 820,000 to 1,000,000 | Stopped after 205 s, with at most 11,400 running |
| The lab pauses the flows of waiting traces, and prioritizes the gateway | 275 | 530,000 to 720,000 | Ends. 99.49% conclusive, 384 unattached records |
| Fingerprints in place of the link tests (seed 9302) | 270 | the same | Ends. 99.41% conclusive, 618 unattached records |
| Each busy switch's process is prioritized; retries stay within the attachment period (seed 9303) | 290 | 500,000 to 750,000 | Ends after 488 s. 99.91% conclusive, every gate zero |

The queue is the product's own gain: 105 to 170 verdicts a second with the flows of waiting traces still sending. **The last three rows have another workload:** the guests skipped 62 to 69 million packets,
beside 195 to 199 million datagrams that crossed links. A real tenant's packets take no CPU time from the tracer, and no tracer can survive traffic that grows with its own backlog. But these
runs are not comparable with the failure of 0.3.0, and no run without pausing was taken to its end.

In the two runs with unattached records, every unattached record that was listed belonged to the two busiest routers. The stalled hosts that were inspected shared a process with the busiest. The threads of a busy switch share locks, so a preempted
one stops the others. A process now gets a priority that follows its busiest switch. That change and the bound on retries were measured only together.

The last run's 86 misses: 68 `hop_restarted`, 6 that omit the gateway's link, 5 `mark_unverified`, 4 `sample_incomplete` and 3 `mark_lost`. `peak` skips no packet at full size, and had 0 and 1
misses with seeds 9304 and 9305. Further seeds were not run.

### Wrong guesses

- **More receive queues for the gateway** did not stop its overflow: it waited for locks, at 1.6 cores. A higher priority did.
- **Doubling a late collector's GOMAXPROCS** took the collectors to 6 to 9 cores, and no more verdicts came. Both runs were on a host that stole up to a sixth of the CPU time. It was removed.
- **A higher priority for all switches** starved the collectors' event loops, and a lower one the switches.

### Open

- A collector that restarts has no limit, and starts its whole share of the waiting traces at once: running traces rose from 4,600 to 13,100.
- The limit follows the round trips of statuses. It does not see a datapath that lags while its agent answers.
- A trace that is submitted while its first or last hop reboots can end `hop_restarted`, where the reference starts later and escapes: over 50 traces in each full run.

## Details at 0.4.0

The manual has these in shorter form.

### Overload (architecture.md)

| sign | response |
|---|---|
| A switch's round trip, or the median of all switches, exceeds 1 s | Four times the excess, up to a minute, is added to the times after which a request is repeated, a second driver is added and the switch counts as unreachable. |
| For 4 s, that median is 0.3 s above its minimum of the last minute, or the event loop is 0.3 s behind | The collector lowers its limit of running traces by one for every four that end, down to 64, and raises it likewise afterwards. Late switches lower it up to three times as fast. Without overload it is 2,048, or twice what ran 2 s ago. New traces wait in order, interactive ones first (`hoptrace_collector_queued_traces`), at most until their window and a minute remain before the deadline. |
| Over 1,024 batch traces of a collector only wait for unreachable switches (`hoptrace_collector_dormant_traces`) | Such traces never count against that limit. The oldest take a switch for down after 15 s of its outage, or of its zone's. |
| The rate limits of a collector's traces through one switch reach its share of `--max-switch-marks-per-second` | A further batch trace marks one packet to find its path, and then pauses in order (`hoptrace_collector_held_traces`). Its window waits, and its deadline does not. A switch that the inventory does not list for the network is known only after the first marks. |
| A new trace would wait 5 s longer at one collector than at another | Controllers skip the tags that the slower one owns. |
