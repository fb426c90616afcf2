# The age of a trace at a takeover

A collector that starts has no monotonic measure of a running trace's age. It has the age stored at the last write, at most 20 s ago unless no collector ran, and its wall clock.
It took the wall clock's age, limited to the 20 s after the stored one, and then stored the result. Each start under a wrong clock thus added another 20 s, and the
[audit](independent-check.md) saw traces end 38 s early.

| option | result |
|---|---|
| Store only what monotonic clocks have measured | Rejected unbuilt. With right clocks the stored age then falls behind at every start, and after two of them the limit of 20 s makes verdicts late |
| Flag a state whose age was limited, and add nothing at later starts | Rejected unbuilt. With right clocks, a second outage of all collectors would not be counted |
| Store the submission time as the writer's wall clock implies it, and add the wall time since the write. Use the controller's stamp only if that difference is implausible | The property test refuted it: two collectors whose clocks differ by 11 s and that start in turn reach 22 s, because the one with the right clock accepts the other's error |
| The same, but take the smaller of both ages | The bound holds. But a right clock after a writer that was an hour ahead loses the time since the write, which the old rule did not |
| **The same, except that a clock behind the writer's uses the controller's stamp** | Chosen |

Why the error stays within 20 s for one wrong offset: a collector whose clock agrees with the controller's never exceeds the true age. One with the other clock adds at most 20 s after such a
writer, and exactly the elapsed time, or less, after a writer with its own clock. `TestRestartsDoNotAccumulateAWallClockError` draws 12 starts with either clock; 200,000 draws passed.

The field is a submission time and not a write time, so that it stays true when a collector of an earlier release rewrites the age and keeps the unknown field.

Costs: about 14 bytes in each state. A clock that is behind by less than 40 s can now delay a deadline by its whole error, where the delay was at most the time since the last write.
Each further clock with an offset of its own can add its own 20 s.

## Replaced: controllers supply the age

The limit of 20 s was itself the bug. After all collectors had stopped for 40 s the age was too small, a watermark left out older corrupt marks, and a healthy link was blamed.
It also cost a write of every trace every 20 s.

| option | result |
|---|---|
| A controller measures the age on its monotonic clock from when it saw the creation | Right until that controller restarts, and wrong by the pause for one that was paused |
| A stored clock that advances only while some controller runs | Cannot measure an outage of all controllers |
| **The median of the controllers' wall clocks stamps and ages a trace; the age then moves to the monotonic clock** | Chosen. It needs no new stored field, so traces of format 2 have a true age too |

The heartbeats carry the wall clocks. A controller with a wrong clock must not stamp a trace in its first moments, so it waits until a majority agrees, or for five heartbeats.

Sending an age was wrong in the first design: a paused collector reads it 40 s late. The assignment carries a time on the controller's monotonic clock instead, and the collector keeps
the best offset that it has seen in the last 5 to 10 s. A delay only ever lowers a reading, so the highest counts. The same filter takes the controllers' votes.

With one controller, or two that disagree, there is no majority and the own clock counts.

## Details at 0.4.0

The manual has these in shorter form.

### Ownership and takeover (architecture.md)

A trace belongs to one of 4,096 partitions, and rendezvous hashing over the live collectors picks each partition's owner. A new owner subscribes to the switches
saved in the trace's state and reads their records from the start. If the owner cannot reach a switch for 3 s, the next collector in rank drives an interactive trace too. After 6 s a driver
also adds a collector that is known to reach that switch, for the verdict or for late records. The first verdict that is written is final, so a driver that lacks a switch
which another has reached, or may have reached before it began, writes its own up to 3 s later. After a cancellation it waits up to 15 s for a driver that reaches the switch.

Each controller writes a heartbeat every 250 ms. When that comes back from the store, it sends its collectors a **tick**. The next heartbeat lists those that have
answered one of the last four ticks, and a collector is live while a live controller lists it. A controller counts as dead once five of the observer's own heartbeats
have come back without one from it. An outage of the store stops all of this counting, so it kills nobody. A collector whose event loop has made no progress
for 5 s ends its sessions. One whose loop lags by 0.5 s measures its CPU time. With under 15% of a core it is **starved**: it is not ready, and owns no trace while a third of the collectors get 30% of one.

The state holds what a verdict depends on: why marking stopped, the verdict's age, and the outages. A new owner takes as an outage each time of 2 s or more since
the last write in which its controller knows of no live collector. A time without a quorum counts, and so does one before all controllers restarted.
A collector that lacks file descriptors, memory, local ports or a valid certificate reports no switch as unreachable; that is an outage too.

An assignment carries the trace's age. Submissions are stamped by the **cluster's clock**, the median of the controllers' wall clocks, and aged on a monotonic clock
from the moment a controller sees them. The age is therefore true after an outage of any length, and with one wrong wall clock of three. A collector's wall clock is never used.
A stopped controller keeps its vote until it is removed from the cluster, or for an hour.
