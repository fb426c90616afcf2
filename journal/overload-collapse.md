# The collapse under overload

## Problem

The whole `incident` did not end within 540 s on 32 cores. Starved stand-in switches used eight times the CPU time for as many datagrams, and the checker
rejected hundreds of `hop_unreachable` verdicts. These turned out to be two collapses with different causes.

## Starved switches: a storm of handshakes

`incident --scale 0.2` with 40 s of arrivals and a deadline of 100 s, seed 1, with all four switch processes on **one** core and the nodes on others. That is about a
fifth of what the switches need. One run each, on a shared Xeon VM.

| version | TCP connections opened a second, at most | datagrams | conclusive | rejected `hop_unreachable` | unattached late records |
|---|---|---|---|---|---|
| Failover groups only | 1,354 | 418,000 | 6.5% | 2,164 | 13,087 |
| Slow connections are kept | 387 | 1,233,000 | 34% | 293 | 3,964 |
| And timeouts follow round trips | 379 | 869,000 | 34% | 130 | 26 |

A handshake had 5 s, and a connection 5 s without an answer. Each timeout discarded the agent's work and asked for it again, so the agents did little but
handshakes that had already been given up. The same would keep a real agent that needs 6 s for a handshake unreachable for good.

- **Silence is reported, but the work is kept.** While the switch's kernel acknowledges the traffic, a new connection cannot help. Health and the traces learn of the
  failure at the same times as before.
- **Timeouts follow round trips.** A late switch got each request up to six times, and after 3 s from a second collector too: 8,100 drivers for 3,500 traces.
