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

## Stalls

A first hop that forwards nothing looked like an idle flow. A drain for each idle sampler would be 5,000 drains a second. One timer for the agent runs every 500 ms while any sampler is open, and
drains only if no sampler has seen a packet since. A stall is a time of 1 s or more in which that timer or drain was overdue and no sampler saw a packet, so a backlog that moves is none. It begins when
the check was due, which can be up to 1 s after the datapath stopped. After a pause of the process the timers run in any order, so every reader updates the stalls first.
A stall of one port among busy ones is not detected.
