# Interactive and batch traces

## Problem

Under a flood, a ticket system's shared token was refused 159 times for 252 submissions, because only callers with under 4 pending
submissions were protected. Its admitted traces then waited behind the flood at every stage. A tenant's size played no part in a refusal.

## Design

A token or a request says that a trace is batch. The class is a field of the request and of the plan, so it needs no new stored form.

| stage | an interactive trace |
|---|---|
| Admission | Counts only against interactive submissions, and has the last 10% of the slots and 2% of the quota |
| The store's batches | Its writes go first |
| A collector's start queue | Starts first, under a limit that batch traces do not count against |
| The event loop | Advances first. Batch traces get a time slice, so that iterations stay short |
| A connection, and the agent's queues | Its requests, statuses and records go first |
| A flow that several traces sample | Takes the packet whenever its rate allows |

Overload is refused by the collectors' backlog, which they report with each tick, and by the latency of submissions. Tenants with over 1% of the load are refused first.
With a skew of 1.0 over 75,000 tenants the others are three quarters of the load (calculated), so a flood of 3,000 a second needs far more than 20,000 slots.
The default limit became 100,000. A caller with a fifth of it, the former limit, is refused for a backlog whatever its class.

A tenant's share is taken from one controller's submissions and from the cluster's running traces, and both must be large. The first alone is wrong for a
client that uses one controller. The second alone is wrong once the heavy tenants are refused, which raises the share of all others.

## Measurements

Three controllers share one core of a busy machine; collectors, switches and the client share two. Traces have 4 packets and take 0.2 s. One tenant floods
for 30 s through a batch token, with a second tenant at 0.5% of the load, and a shared interactive token submits 4 a second. Clients obey `Retry-After` for 20 s. One run a row.

| offered a second | version | verdicts a second | light tenant refused | interactive: refused of 120 | acknowledgement p99 | wait p50 | wait p99 |
|---|---|---|---|---|---|---|---|
| 700 | Before | 308 | 44 of 105 | 3 | 2.35 s | 5.5 s | 12.8 s |
| | Classes, and yielding | 370 | 0 | 0 | 1.92 s | 3.7 s | 7.7 s |
| | And a floor of 8 | 332 | 0 | 0 | 0.55 s | 0.72 s | 1.4 s |
| | **Without yielding** | 291 | 0 | 0 | 0.58 s | 0.73 s | 1.3 s |
| 1,500 | Before | 225 | 149 of 225 | 11 | 6.99 s | 6.1 s | 12.8 s |
| | Classes | 183 | 18 | 0 | 3.96 s | 9.1 s | 21.7 s |
| | And yielding, two runs | 263, 123 | 8, 24 | 0 | 3.6, 4.9 s | 6.1, 9.1 s | 10.4, 17.6 s |
| | And a pause every 2 ms | 164 | 20 | 0 | 6.2 s | 4.4 s | 9.0 s |
| | Yielding and a floor of 8 | 228 | 0 | 0 | 0.87 s | 0.88 s | 1.9 s |
| | **Without yielding** | 341 | 0 | 0 | 1.33 s | 0.80 s | 3.7 s |

Throughput differs by a factor of two between equal runs here, so these show no change in it. The worst interactive waits are in the first seconds of the flood.

With one collector throttled to a quarter of a core as the bottleneck, and 500 offered a second, one run a row:

| batch traces in an iteration | verdicts a second | messages to agents | interactive wait p50 | p99 |
|---|---|---|---|---|
| For as long as its other work took | 354 | 7,500 | 4.1 s | 6.2 s |
| For 10 and 20 ms | 242 | 26,000 | 0.77 s | 1.0 s |
| **And their requests wait for up to 200 ms** | 229 | 12,400 | 0.71 s | 1.05 s |

Short iterations cost a third of the throughput there, and fewer messages did not win it back. They apply only while an interactive trace runs.

A later run of each, with 600 offered a second and a collector that was stopped for 30 ms of every 40, gave 224 verdicts a second beside interactive traces and 297 without. The collector used 0.16 and 0.24 cores,
so a verdict cost no more, and the loss is unused CPU time. The limit of running batch traces fell to about 480, and short slices may also run on fewer threads. Those two causes were not separated.

## Wrong guesses

- **Queue priorities would be enough.** They did little while the controllers' core was full: 3 x 128 pending submissions kept it so, and Raft waits in the same run queue as they do.
  The gain came from letting the limit of heavy batch submissions fall to 8. Its target follows the store's shortest latency, so a slow disk does not lower it.
- **The scheduler needed a priority.** Batch requests passed one at a time through `runtime.Gosched`, [also with a pause](experiments/yield-batch-requests-with-pause.patch) for the network poller.
  The pause delayed refusals until clients sent every request to all controllers. Beside the lower floor [the gate](experiments/yield-batch-requests.patch) gained nothing certain, and was removed.

## Not solved

- A tenant is known only after the inventory lookup, so a refusal for its share costs that lookup.
- A datapath installs rules in the order of their arrival, whatever the class.
