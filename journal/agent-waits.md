# What a packet hook may wait for

## Problem

A marked packet takes the agent's mutex, and the packets behind it on the same thread wait too. ae698d2 held that mutex through loops over all traces,
through the rehashing of its flow table, and through `pwrite` on the record file. Probes had no limit but that of all marks, 50,000 a second, and the
lab's queues served them for free, which hid their cost.

## Options

| option | outcome |
|---|---|
| A mutex for each trace | Not built. The chunk pool, the buffer limit, the session queues and the counters are shared, so a hook would still need a common lock. |
| A lock-free queue from the hooks to one goroutine | Not built. Packet IDs, flow counts and the `Visit` are needed in the hook, and a watermark would have to drain the queue too. |
| **One mutex, with every critical section bounded** | Chosen. |

| cause | change |
|---|---|
| Loops over all traces: `RemovePort`, `DeclareLostRecords`, `Close`, the standing rule, a closing session, the demand poll | They release the mutex every 32 steps, and sort without it. |
| Thousands of timers queued on the mutex ahead of a hook | All other callers pass a second mutex first, so at most one waits beside the hooks. |
| Rehashing | The table grows by a new level, and no entry moves. A lookup reads one filter word for each level. |
| Slices that double: free chunks, the history of removals | Blocks, and a linked list. |
| Growth of the record file | A timer grows it ahead of use. If the reserve runs out, chunks go to the heap and are moved into the file afterwards. Meanwhile the file says that the epoch is incomplete. |

A reserve alone was rejected: a gateway that restarts meets thousands of traces within 100 ms, and a reserve for that on each of 40,600 switches is too much. Without the heap those records would be gaps.

## Results

    go test ./agent -run '^$' -bench HookDelay -benchtime 5x

The longest delay of a marked packet during one call with 65,000 traces, as the median of 5 calls. The machine had a load average of 55 on 32 cores, so the new figures are mostly its scheduling.

| call | ae698d2 | now |
|---|---|---|
| `RemovePort` | 545 ms | 6.6 ms |
| `DeclareLostRecords` | 137 ms | 3.9 ms |
| `Session.Close` | 91 ms | 4.3 ms |

## Probes

A switch sends at most 500 probes a second for all traces together, in turn and with a burst of 4, from one timer. That is about 1% of a core of the stand-in switch, and
50 traces at the default rate. Probes that the limit delays count as displaced marks. In the lab's queues a probe waits behind all packets and uses up capacity, but
only the capacity that tenant packets leave. A first-in, first-out queue was rejected: any probe in it delays the next tenant packet.

`experiments/probe-delay.py` starts 500 probe traces at 1,000 marks a second, beside another tenant's 2,000 packets a second on the same three switches. The whole lab shares one VM. Each cell has the
other tenant's p99 delay in ms, in three runs in alternation.

| VM | ae698d2, before | probing | now, before | probing | 500 tenant packets a second in place of the probes |
|---|---|---|---|---|---|
| 3 cores | 3.1, 3.0, 2.9 | 50, 70, 65 | 3.1, 2.9, 2.9 | 3.7, 3.3, 3.3 | 3.2, 3.1, 3.1 |
| 3 cores, a noisy host | 3.1, 11.3, 7.8 | 82, 147, 176 | 13.3, 13.1, 4.6 | 15.9, 15.6, 5.4 | 12.0, 12.8, 5.6 |
| 8 cores | 3.1, 2.9, 3.1 | 33, 18, 24 | 2.9, 3.0, 2.9 | 3.1, 3.3, 3.3 | 2.9, 3.1, 3.1 |

No packet was lost now. In ae698d2's worst run the sockets overflowed: about 19 tenant packets were missing at the end, and 178 of the probe traces ended `dropped`.
The first version of the script submitted the traces one at a time, which took 25 s, so that ae698d2 never ran many at once and showed only 4 to 9 ms.

The median also rises, by 0.25 ms. That is the stand-in's poll interval of 1 ms, which a busier switch sleeps through more often: built without it, the median is 0.75 to 0.83 ms before and 0.72 to 0.77 ms with probes. That build shows more
of the tail on 3 cores, 1.6 to 2.4 ms before and 3.0 to 4.6 ms with probes.

## Stalls

A first hop that forwards nothing looked like an idle flow. A drain for each idle sampler would be 5,000 drains a second. One timer for the agent runs every 500 ms while any sampler is open, and
drains only if no sampler has seen a packet since. A stall is a time of 1 s or more in which that timer or drain was overdue and no sampler saw a packet, so a backlog that moves is none. It begins when
the check was due, which can be up to 1 s after the datapath stopped. After a pause of the process the timers run in any order, so every reader updates the stalls first.
A stall of one port among busy ones is not detected.
