# A collector without CPU time

## Problem

A collector with 2% of a core answered its ticks, which do not pass the event loop, and kept a third of the traces. At 200 short traces a second, 16 to 22% of all waited over 15 s, and up to 55 s.

## Options

| option | result |
|---|---|
| Answer ticks in the event loop | Not built. Under a general overload every collector would leave in turn |
| Compare the lags of the collectors | Not built. One that has lost its work has no lag, returns, and loses it again |
| Measure the share of a core that the process gets | Chosen. It does not depend on the work |

A lag of 0.5 s starts the measurements, so a healthy collector pays nothing. One lasts until the process has used 100 ms, or for 600 ms, and spins if the loop is idle. Two low ones in a row
lower the supply, and five high ones raise it. Controllers keep no state for it: starved collectors own nothing while a third of all have enough. If all are slow, the first to notice loses
its share once, and has it back when the others have noticed too.

Starved collectors are in a field of their own in a heartbeat. In the usual field, a controller of 0.3.0 would count on them for traces that the others no longer assign to them.

## Result

One of three collectors ran for 3.6 ms in every 300, for 50 s, at 200 traces a second. Of 9,151 traces none waited over 15 s; p99 was 3.2 s and the maximum 4.2 s, against 0.4 s usually. One run.
With all three at 3% for 35 s, the owners changed three times within 1.5 s, 5 s into the fault, and then not at all.

A collector that lags with over 15% of a core keeps its share, and queues new traces.
