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
