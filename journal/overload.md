# Refusals

## Problem

A refusal had two faults. It could be false: a client that hedges could be refused by one controller while its attempt at another
committed, then or after a pause. And it was slow: it waited 500 ms for a slot and then read the idempotency key, so the client
asked the other controllers too, and far beyond the knee the accepted rate fell ([headroom.md](headroom.md)).

## Options

| option | result |
|---|---|
| The client waits for its other attempts | It was the earlier fix. An attempt that times out is still unknown, and a mistyped VM takes 10 s while a controller is paused. |
| Each controller keeps the hashes of all keys in memory | Not built. Its watch lags, so the retry of a trace that was just acknowledged elsewhere could be refused. |
| The client says what it knows of earlier attempts | Chosen. |

With `none_accepted` there is nothing to look up, so the refusal comes from memory. With `some_unanswered` the refusal is a write:
if the key is unknown, it closes the `submission_id`, on which each creation is conditional. The client accepts a refusal only from
an attempt that closed the submission, or when no other attempt is unanswered. A client that sends neither field gets the lookup as before.

The first version of the client chose a new ID as soon as a refusal arrived. Its timer could start one more attempt with that ID
before the refusal was returned. The ID now belongs to one round, and a refused round sends nothing more.

## The limit

A controller admits 256 submissions at once. Each one that takes more than 250 ms lowers that by 1, down to 32, and each other one
raises it by 1/8. A rule on the age of the oldest submission was rejected without being built: it refuses during every election.

## A collapse that the refusals did not prevent

The test puts three controllers on one core, so that the knee is near 300 traces a second; traces have 9 packets. The machine's load
average was 20 to 150 on 32 cores. The first guess was that refusing from memory would be enough. At 1,000 offered a second, one run
accepted 1 to 220 and left 3,000 submissions with an unknown outcome, and a second run accepted nothing for 25 s. The clients caused it:

- **Handshakes were 24% of the controllers' profile.** When its HTTP/2 connections are full, net/http dials once for every waiting call,
  up to `MaxConnsPerHost`. I had raised that from 128 to 384, believing that it limits connections; a full one is no longer counted. 1,000
  calls at 50 streams a connection opened 557 connections, and 24 with a limit of 2.
- **Each slow call went to all three controllers,** and slow health checks moved every long poll. For 3 s after a refusal as
  overload, a client now waits five times as long before another attempt. The cost is a failover of 3.5 s during an overload.

Both changes went in together, with a faster decrease of the limit. The ranges are over periods of 5 s, in one run:

| offered, traces/s | accepted | unknown outcome | refusal p50 | refusal p99 |
|---|---|---|---|---|
| 350 | 249 to 358 | 0 | 52 to 110 ms | 138 to 243 ms |
| 700 | 249 to 268 | 0 | 30 to 49 ms | 205 to 302 ms |
| 1,400 | 156 to 342, mean 231 | 0 | 39 to 59 ms | 211 to 504 ms |

Every gate was zero, every acknowledged trace was conclusive, and excess p99 was 2.5 s. A refusal does no waiting of its own: these times
are spent waiting for the one core, which the refusals also take from the store.

A second run, after the last changes of [controller-cpu.md](controller-cpu.md), accepted a mean of 350, 427 and 360 a second at the
three rates, with a refusal p99 of 62 to 288 ms, gates zero and no unknown outcome.

With cores to spare and `--max-running-traces 2000` as the limit, at a load average of 44:

| offered, traces/s | accepted | acknowledgement p99 | refusal p50 | refusal p99 |
|---|---|---|---|---|
| 300 | 267 to 303 | 63 to 76 ms | 1.2 ms | 16 ms |
| 600 | 272 to 298 | 78 to 97 ms | 1.0 to 1.4 ms | 13 to 20 ms |
| 1,200 | 286 to 291 | 79 to 90 ms | 1.6 to 1.7 ms | 15 to 23 ms |

Gates were zero and no outcome was unknown. A store whose apply loop is saturated while other cores are free was not tested.

## Retries that grow without bound

`sustained` at twice its knee had failed with 76 missing and 11 changed verdicts. To reproduce that, three controllers shared two cores of a busy machine, and 1,000 traces a second were offered for 150 s.

| version | retention | acknowledged | gates | the judged traces |
|---|---|---|---|---|
| 0f5683d | 90 s | 13,389 of 150,000 | 5,529 missing, 124 changed | The last read of each of the 404 that failed had timed out. No trace was ever read with two verdicts |
| 0f5683d | 1 h | 3,807 of 150,000 | 1,423 missing | All 182 had their verdicts at the end. The missing ones are unjudged traces whose clients had timed out |

So no data was lost or changed. The lab does not read a trace that may have expired, and then counts a verdict that it read before, but not finally, as changed. The collapse was real: down to 0 to 10 verdicts a second.

The tests above had not seen it, because their clients gave up at a refusal. A real client repeats it after `Retry-After`, which was always 1 s. Each second of overload thus added its excess to the rate of requests
for two minutes, until refusing took all the CPU time. `Retry-After` now gives each refused submission the next free time in a schedule that advances at the rate of acceptance, up to 60 s.

With that and [the log](trace-log.md), the same machine acknowledged 330 to 600 a second throughout, and their verdicts followed. One trace was stored just as its client timed out, as far as the times show, and the
lab listed it before it could end; the lab now waits for such traces.

On idle VMs, with 1,500 offered a second for 90 s, one run each:

| version | controllers' cores | acknowledged of 135,000 | fewest verdicts a second | gates |
|---|---|---|---|---|
| 0f5683d | 2 | 35,027 | 98 | 4,106 missing |
| Now | 2 | All | 1,477 | Zero |
| Now | 1 | 88,735 | 430 | Zero |

The schedule was not measured without the log.

## Details at 0.4.0

The manual has these in shorter form.

### Retries (api.md)

| code | HTTP | cause | retry |
|---|---|---|---|
| `invalid_argument` | 400 | The message names the field and the value. An unknown VM or NIC is one, and so is a message with too many elements: at 160 bytes for a nested message and 32 for another value, they may take 64 KiB, in an update 8 MiB and in an import 64 MiB. | no |
