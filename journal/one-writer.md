# The leader combines the controllers' writes

## Problem

Three controllers took about 8 ms of CPU time for a trace of `peak`, against a calculated floor of 2.0. Each made a proposal at every tick of 25 ms, and four heartbeats a second: 145 proposals
a second at any load above about 100 traces a second.

## Options

| option | result |
|---|---|
| Ticks of 40 ms | Not built. It leaves 100 proposals, and the acknowledgement p99 would be at 50 ms on an idle machine. |
| Followers forward each command, and the leader alone paces | Not built. It is a message for each write, and the priorities and limits of three queues would move to one process. |
| One transaction with three entries | Not built. The replay orders entries by their revisions, which would be equal. |
| **Each controller sends its batch to the leader, which joins those of 3 ms into one entry** | Chosen. The stored form is unchanged, so 0.3.0 reads it and nothing converts. |

Whatever goes wrong, a controller writes its batch itself: at a refusal, after 0.2 s without an answer, or if any part's guard fails. So a controller with a stale index fails no
other's commands, and a failover waits no longer than the hedge that a direct write has. A batch that is stored twice is rejected the second time, as it was after a timeout before.

## Each change by itself

Both variants ran at the same time on three cores of a VM at a load average of about 40, with one seed. The workload is `sustained` at a lower rate. Runs one after the other differed by 15% with the machine's load, more than any change.

| change | traces/s | controllers' cores, without and with | gain | proposals/s |
|---|---|---|---|---|
| The leader combines | 110 | 0.662, 0.574; 0.665, 0.600; 0.650, 0.575 | 10 to 13% | 134 to 145, then 61 to 66 |
| Batches start between ticks only after a pause of 250 ms | 40 | 0.520, 0.421 | 19% | 106, then 49 |
| A call that has waited reads its verdict with any quorum round that began after it | 110 | 0.678, 0.646 | 5% | |
| An API call grows its stack once, while that is shallow | 110 | 0.679, 0.656 | 3%; 1.7% by the profile | |
| The clients use the [bulk methods](bulk-api.md) | 110 | 0.594, 0.558 | 6% | |
| 0.3.0 against the first four and all other work of this release until then | 110 | 0.672, 0.571; 0.691, 0.576; 0.680, 0.573 | 15 to 17% | 146, then 59 |
| The same on `peak --scale 0.08` | 25 | 0.451, 0.394 | 13% | 107, then 62 |

Combining adds 3 ms to the fastest acknowledgements. In two pairs their p99 was 156 and 136 ms without it, and 116 and 101 ms with it. Against 0.3.0 it was 91 to 110 ms instead of 80 to 87. All of those had too few cores: alone,
at 110 traces a second, it was 55 ms. The target of 50 ms has not been measured on a quiet machine.

After eight pauses of the leader each, the longest gap between acknowledgements was 0.60 to 0.85 s with 0.3.0, and 0.62 to 0.87 s now.

## Wrong guesses

- A proposal was expected to cost 2.1 ms. 80 fewer saved about 1 ms each: proposals of one tick already shared their wake-ups, and each relayed request costs 0.35 ms.
- The first version left `peak --scale 0.15` at 126 proposals a second. Every idle tick had renewed the allowance of three immediate batches.
- The first probes of [the leader's health](degraded-leader.md) took 5% of the controllers. etcd's transport with timeouts reuses no connection.

## What remains

The goal of 3 ms is not reached. The profile of `peak --scale 0.15` before the last two changes is flat: Raft and etcd about 27%, the API 14%, the scheduler and `sysmon` 10%, applying the log three times 7%, checking commits 6%,
garbage collection 6%, stack growth 3%, signing grants 1.5% and the archive 3%. No function of ours is above 2%. A framed connection in place of HTTP would save about 2% on the relay, and comparing encoded verdicts 1%.

## Details at 0.4.0

The manual has these in shorter form.

### Performance (api.md)

archive.md has the times of reads. Under load a controller commits new traces every 20 ms, so an acknowledgement takes up to that much longer than when idle.
