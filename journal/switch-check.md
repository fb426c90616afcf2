# Checking the switches before the first ticket

An agent started on a host that it could not trace, logged "serving collectors", and the first sign was an inconclusive verdict.

| question | options | choice |
|---|---|---|
| Who asks | The controller; a collector's engine; a collector, outside its engine | The last. Agents admit only collectors, and a failed check must not enter the reports of switch health, which end traces. Two collectors ask at once, so one that is cut off accuses nobody. |
| An agent of 0.3.0 | A timeout; a request that it answers | The description is requested together with the release of tag 0, which every agent answers. A reply without a description is an old agent. |
| An agent that refuses its host | It exits, and the check says only that nothing answers; it keeps running; it answers for a while and then exits | The last, with `--refusal-period`. Scripts rely on the exit, so the flag is off by default and set by the unit, whose restart then repeats the period. |
| A test packet on each link | Would find an underlay that rewrites the TTL | Not built. The Linux agent sends no probes. |

A page of 1,000 switches waits up to 5 s for its slowest agent. The time for a whole fleet was not measured.
