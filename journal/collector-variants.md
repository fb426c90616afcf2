# Variants of the collector

## Problem

On `peak`, collectors took about 6.5 ms of CPU time a trace and 1.35 GiB. Their share of the targets is 2.5 ms and 0.9 GiB. **The CPU goal is missed by a factor of nearly three.**
[collector-cost.md](collector-cost.md) has the earlier steps.

## The roofline of one trace

| what | measured in the mix of `peak` | least | least cost, by calculation |
|---|---|---|---|
| messages to and from agents | 27 + 36 | 25 | 0.6 ms, at 24 µs |
| handshakes | 1.6 | 1.6 resumed ones: 40,000 hypervisors are too many to stay connected to | 0.4 ms |
| records | 1,800 | the same | 0.1 ms |
| summaries of the evidence | 1 if healthy, 5 to 9 if lossy | 1 to 3 | 0.3 ms |
| allocation | 557 KiB | about 100 KiB | 0.1 ms |

That is about 1.5 ms. The simulation gives the counts for five hops:

| trace | sent | received | summaries | records summarized | advances |
|---|---|---|---|---|---|
| healthy | 14 | 25 | 1 | 3,000 | 57 |
| healthy, both directions | 24 | 51 | 1 | 3,000 | 64 |
| a hop loses 15% | 33 | 44 | 5 | 2,411 | 49 |
| a link loses 30% | 34 | 46 | 7 | 3,570 | 53 |
| a link loses 2% | 48 | 55 | 9 | 10,038 | 72 |
| a link loses 30%, both directions | 36 | 57 | 8 | 5,584 | 61 |

Half of a lossy trace's messages are its four rounds of watermarks. Each secures a proof or decides the early end, so fewer would lengthen waits, and I did not try that.

## Method

Runs on a machine with a load of 60 to 180 were useless. The stand-in switches lagged, traces did not end, and one cost 19 to 75 ms.
[measure.py](experiments/collector-cost/measure.py) instead runs each variant as one collector of the same cluster, so that all share the traffic and the machine. The tables are from an idle 32-core VM with the full fleet and
five collectors at 76 traces a second each, in three unscored runs. A collector's share of lossy traces varies, so differences under about 3% are noise. The losers are patches beside the script.

| variant; 1,900 traces a run | ms a trace | change by itself | KiB allocated | MiB |
|---|---|---|---|---|
| Before | 7.12, 7.33, 7.46 | | 557 | 405 |
| **Summaries reuse their lists and derive their facts once; flow counts are decoded in place** | 6.95, 6.99, 7.27 | -2, -5, -3% | 398 | 407 |
| **And resumed TLS sessions** | 6.57, 6.59, 6.96 | -5, -6, -4% | 408 | 413 |
| Those, and huge pages | 6.52, 6.54, 6.75 | -1, -1, -3% | 417 | 422 |
| Those, and a heap goal of 224 MiB instead of 384 | 6.80, 7.19, 7.23 | +4, +9, +4% | 407 | 266 |

The heap goal, not the live heap, set the memory. It is now 256 MiB, and rises to the former 384 with the rate of allocation, so that a saturated collector collects no more often than before. Its cost in CPU time was not measured by itself.
The next table is from another VM, and cannot be compared with the first.

| variant; 1,100 traces a run | ms a trace | change by itself | result |
|---|---|---|---|
| **All chosen changes** | 7.42, 7.18, 7.05 | | 297 to 305 MiB |
| No flush in the middle of a sample | 7.43, 7.44, 6.96 | 0, +4, -1% | Rejected. It saves 1 or 2 messages. Conclusive simulated traces went from 96.94% to 96.95% of 9,371 |
| Generated protobuf codecs | 6.98, 7.35, 6.72 | -6, +2, -5% | Rejected: 50,000 generated lines for a gain near the noise |
| An idle tracer advances every 5 s, not 1 | 7.33, 7.12, 6.97 | -1, -1, -1% | Rejected. I had estimated 3.5% for all idle advances |
| The loop runs every 25 ms, not 10 | 6.81, 6.89, 6.58 | -8, -4, -7% | Rejected: each step of a trace would wait longer, and clock samples would be wider |

The epoll loop stays. It took 9.7 ms to 7.5 when it was built, which was not measured again, and the last row shows that batching still pays.
Standing connections were [rejected earlier](comparisons.md).

## Resumed sessions

`go test ./internal/security/pki -run '^$' -bench DialAgent -cpu 1`, both sides, on a busy machine: 748 to 792 µs for a full handshake and 500 to 573 µs for a resumed one. A session takes 1,088 bytes.
A P-256 key exchange was again equal to X25519: 762 to 847 µs against 765 to 891. The runs above lasted a minute, so most dials were a collector's first to that switch. The share of resumed ones was not counted,
and the 5% is more than I calculate for it; part may be noise.

The sessions belong to one version of the collector's files, so a revocation, a renewal or a new authority ends them all. Only the collector skips the chain's signature; an agent verifies a resumed session in full.
A ticket is offered once. The first test hung, because an agent writes its ticket before it has read the whole handshake, and `net.Pipe` has no buffer.

## What remains

The profile is flat: summaries 16%, sending 14%, dials 13%, other work of the tracers 18%, allocation 10% (counted in the others too), receiving 7%, adding records 7%. No local change above was worth more than 8%.
I infer that cold caches and the number of messages set the cost. Halving it would take another protocol, such as hops that send counts and ID sets in place of records, and one summary that is updated instead of rebuilt. Neither was built, and `incident` was not run again.

docs/scaling.md at 2ff525e2 has the cost with 1 to 16 collectors. The run with 4 was profiled, and its host withheld CPU time. Why one collector costs more than two was not established.
