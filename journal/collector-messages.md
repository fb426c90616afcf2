# A collector's work for the compact mark

[collector-cpu.md](collector-cpu.md) has the previous pass. At 101ad173, a collector took 9.3 ms a trace in `peak-vxlan` and about 7.3 in `peak`, at full size with 60 s of arrivals.
The goal is 6 ms for collectors and controllers together. **It is missed:** `peak-vxlan` fell by 10 to 20%, and `peak` did not change.

## Where the time went

| part of `peak-vxlan` | share |
|---|---|
| Garbage collection and allocation: 780 KiB a trace, a third of it for joins | 25% |
| Summaries, analyses and the verdict | 16% |
| Other work of `Advance`, of which 8 points were lookups whose results had not changed | 16% |
| Sending 42 messages | 12% |
| Decoding and storing 1,700 records, of which 5 points were joins | 10% |
| 1.5 dials | 10% |
| Receiving 46 messages | 7% |

A log of every event showed what the compact mark adds. In the simulation, a healthy trace over five hops had 42 requests and 83 advances, against 14 and 32 with the 16-byte mark.
Each hop took a second request for its claim, the first and the last hop were polled ten times, and the trace advanced in every idle second.

## Changes

Six builds ran as the collectors of one cluster, with [measure.py](experiments/collector-cost/measure.py), on an idle VM with 32 vCPUs: the full fleet, 55 traces a second each, three seeds, unscored.
The host withheld CPU time in the first run. Each build has the changes of the rows above it. Builds get different traces, so differences under about 4% are noise.

| build | ms a trace | change by itself | sent | received | KiB allocated |
|---|---|---|---|---|---|
| Before | 18.41, 11.47, 9.58 | | 57, 48, 44 | 70, 54, 50 | 1,418, 863, 741 |
| **Initial claims** | 18.90, 11.02, 9.89 | +3, -4, +3% | 55, 41, 41 | 69, 48, 47 | 1,548, 841, 766 |
| **Joins in place, without maps** | 16.81, 9.91, 9.07 | -11, -10, -8% | 54, 42, 40 | 67, 48, 47 | 1,169, 638, 585 |
| **Lookups only after a change** | 16.50, 9.76, 8.80 | -2, -2, -3% | 53, 43, 40 | 66, 49, 46 | 1,211, 647, 574 |
| Scheduled statuses, and **no advance in idle seconds** | 16.87, 9.86, 8.99 | +2, +1, +2% | 51, 37, 36 | 70, 52, 51 | 1,271, 663, 598 |
| **The smaller steps below** | 16.52, 9.22, 8.49 | -2, -6, -6% | 52, 36, 35 | 71, 51, 49 | 1,209, 641, 576 |

The scheduled statuses were removed afterwards, and the result was not measured again. In one run of `peak`, with two collectors of each, the first build took 7.36 ms and the last 7.26.
Memory follows the heap goal, and stayed at about 320 MiB a collector.

- **Initial claims.** A claim starts at a time on its switch's clock, so it had to wait for the first status. The first request now carries it, with a start relative to the request. The status says where it really starts,
  and an ordinary claim follows if that is too late or the agent has ignored it. So no premise rests on the estimate. That saves a round trip at each hop and each hint.
- **Joins in place.** Visits wait in the runs that become the log's records, and a join relabels them there. Joined visits are an array by visit number, and leaves a chained hash table in fixed chunks.
- **Lookups.** Failover groups, open claims, departures and congested links were looked up for each hop in each advance. That work also revealed [a data race](bugs/failover-groups-indexed-by-parallel-tracers.md).
- **Smaller steps.** A hint's first status causes no analysis, which the initial claims had added. Hints are asked once for each kind of leave, not for each vanished mark. The silences on the underlay and the latest activity are kept
  between reports. What only summaries read is freed with the verdict.

Two later changes concern only dead switches, and have counts but no times. In a small `zone-loss`, a trace has about 6 dead hints, which got half of its requests.

| change | effect |
|---|---|
| The first request to a switch that all collectors have missed for 15 s is not repeated for 2 s | A trace that marks makes 22 to 33 requests to dead switches, against 27 to 43. If the switch returns in those 2 s, the trace asks it up to 1.5 s later |
| An unreachable hint gets no initial claim | Claims at hints had taken 14 of 207 MB of the heap |

## What failed

| option | result |
|---|---|
| The first and the last hop send their counts unasked, at agreed times ([the code](experiments/scheduled-statuses.patch)) | In the simulation, a healthy trace went from 38 requests to 20, and waits for a lossy link did not grow in 500 seeds. On real processes, it sent 3 to 6 messages fewer, received 2 to 5 more, and took no less time. I infer that two readings at one time more often differ by a packet in flight, which costs a polled check, and a lossy trace gets statuses that it no longer needs |
| A fixed margin of 250 ms for initial claims | They copied more visits of other traces. Seed 894 of `equal_packets` then had an untrue `hop_restarted`. With 20 ms and three of the sender's round trips, the same 6 of 4,000 schedules fail as before, and 77.92% of the traces are conclusive, against 77.99% |
| Dropping the closed `net.Conn` under a `tls.Conn` | `crypto/tls` asks it for its address when a session ticket arrives |

I had expected the messages to matter most. The only gain above the noise came from allocating less.

With `--compact-links`, 3,000 schedules were 70.64% conclusive after the first four changes, against 70.62%, and none failed. The kept silences and activity gave the same reports in 1,800 schedules.

## What stands in the way

In `peak`, at 7.3 ms:

| part | share | what it would take |
|---|---|---|
| Garbage collection and allocation | 25% | More memory, or a heap without pointers. It has parsed certificates and the latest status and watermark of each hop |
| Sending and receiving 64 messages | 20% | Releases that wait for another message, about 1% by calculation. Two round trips to a hint in place of three, about 1.5% |
| 1.5 dials | 16% | Standing connections, which descriptors rule out. In runs of a minute, most dials are a collector's first to that switch and cannot resume |
| Summaries, analyses and the verdict | 16% | An incremental form of each pass. None is over 2% |
| Other work of `Advance` | 10% | Fewer advances |

A grant costs the controllers about 0.2 ms. The second one is what lets a sample survive a reboot of its first hop, and the stored cause of an early end is what a next owner reads, so a trace still has four commits.

In `zone-loss`, a third of the advances are those of traces that wait for a dead switch and look each second whether it is down. They could sleep if the engine woke them on each change of an outage. Several of those changes
depend on time alone, and a missed one would lengthen a wait, so that was not built. A trace that attaches for a dead switch also keeps its connections to the hops that it has released, to learn of a restart that erases the release.
