# Client failover

**Problem.** A killed, paused or cut-off controller should cost a client about a second. A long poll is the hard case: it is
silent whether its controller is healthy, paused, or cut off from the store. With 5,000 waiting traces, whatever detects the
failure must cost the controllers almost nothing.

| option | result |
|---|---|
| Cancel each attempt after a short timeout | Rejected by reasoning, then kept as a test (`TestSlowControllersStillAnswer`): when the store is slower than the timeout, as on a slow disk, no attempt ever succeeds. |
| Short polls of 1 s | Not built. 5,000 linearizable reads a second, only to learn that nothing happened. |
| HTTP/2 pings at 0.5 s | Not built as the detector. A controller that is cut off from the store still answers pings, and one late ping under load would fail every stream of the connection. Pings remain at 5 s, to discard dead connections. |
| Hedged attempts, and one health check for all waiters of a controller | Chosen. |

An attempt that is unanswered after 0.7 s keeps running while the next controller is tried, with the same idempotency key. A
controller that failed gets one call every 3 s until it answers.

While a controller has waiters, one goroutine reads one of their traces from it every 0.35 s, as a hedged call. The waiters move
only if *another* controller answers first. So a leader election, which stalls all controllers alike, does not by itself make
5,000 polls reconnect each second. The cost is about 3 reads a second for each controller and client, whatever the number of waiters.

**Measured.** `BenchmarkFailover`, a long poll at a controller that stops answering: the verdict arrives after 1.09 s (mean of 3).
On a real cluster, each of three controllers was paused and then killed 0.2 s before a verdict was due, with three `hoptrace trace`
processes waiting. All 18 printed their verdict, 0.01 to 0.84 s after its recorded time.

Inventory changes are not hedged or retried: a delayed first attempt could overwrite a later update.

That measurement also showed that every command-line process began at the same controller. The first one is now random.

## Details at 0.4.0

The manual has these in shorter form.

### Command line (cli.md)

| command | purpose |
|---|---|
| `rerun ID` | Start a new trace with the request of an earlier one. Flags override its fields, and limits that were defaults adapt to them. A VM that was looked up stays, with its NIC, unless its address in the flow changes. In a named VM, a NIC that was looked up follows its address, and stays if that is `*`. `--any-source-port` sets the source port to `*`. |
| `get ID` | Print a trace as it is. `--evidence` adds watermarks, grants, what the counters show of vanished packets, and late records. |
| `incidents` | Group the verdicts of the last `--period` by the hop, link or rule that they name, and those by an inferred common cause unless `--ungrouped`. Other switches that running traces cannot reach come first, labelled provisional. |

A link to a trace's page can stand for its `ID`. Operations covers the commands that run and administer a cluster.

### Connecting (cli.md)

List every controller. A request that gets no answer in 0.7 s is also sent to the next one, with the same idempotency
key, and a wait moves away from a failed controller in about a second. Behind a load balancer it leaves a hung one 4 s after a message was due,
or after 15 s if the balancer forwards TCP. A refusal under overload is retried after the
delay that it names, until `--retry-timeout`. Inventory changes are sent once, to a controller that has just answered.
