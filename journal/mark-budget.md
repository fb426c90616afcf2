# A budget of marked packets for each switch

## Problem

Each trace has a rate limit, and each first hop one for all its traces. Nothing bounded a gateway that many first hops send to: a third of a flood would make it log 170,000 packets a second (calculated).

## Options

| option | result |
|---|---|
| The switch reports its load, and collectors react | Not built. A flood passes the budget within the delay of one report |
| Lower the rate of every trace | Not built. Windows end before the cap, and under one mark a second a sample proves less |
| Reserve at all hinted switches for the whole trace | Not built. A large tenant's network lists most routers, so one full router would stop all its traces |
| Reserve at the hints until the path is known, and then at the path; pause without room | Chosen |

Each collector has an equal share of 90% of the budget, so collectors exchange nothing. A trace reserves its rate limit when its sampler opens, before its first grant, so with room it costs no message.
Without room it marks one packet, which finds its path, and waits in the queue of the switch that is full. A paused sampler's window does not run. Waiting traces count as backlog, for which controllers refuse.

## Result

In the simulation, 48 traces cross one gateway with a budget of 400, on two collectors. Every outcome equals that without a budget, and the interactive trace is at most 0.5 s later.

| traces | most marks in a second, without a budget | with it |
|---|---|---|
| Forward, in either arming mode | 948 | 387 |
| With replies | 1,469 | 299 |

## Limits

- A flow that is slower than its rate limit reserves more than it uses.
- A switch that is no hint is known only after the first marks, and a path that crosses one switch twice reserves once. Both can exceed the budget.
- The single marks that find paths are not reserved. They have the last 10%, together with interactive traces that begin later.
