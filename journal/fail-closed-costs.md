# What each fail-closed form costs

**Method.** At 397b42a7, each form was disabled alone with `go build -overlay`, and ran `hoptrace-lab simulate --situation NAME --seed 86000000 --schedule-count 2000` once.
A series has 9,630 to 10,515 traces, of which 5,618 to 6,052 are answerable, so one verdict is about 0.02 points. The simulation draws many faults and small caps; these are not a fleet's shares.

| form | disabled by | situation | conclusive with it | without it | cost in points | further wrong verdicts without it |
|---|---|---|---|---|---|---|
| [Sparse marks of a wildcard need hop counters](hop-counters.md) | Passing `connectionsCounted` | `any` | 79.60% | 79.60% | 0 | 0 |
| | | `wait_for_loss` | 83.13% | 83.31% | 0.18 | 0 |
| Every standby must have counted a vanished mark | The earlier `doubtMarksBeforeStandbyCounters` | `any` | 79.60% | 79.74% | 0.14 | 0 |
| | | `address_takeover` | 87.23% | 87.53% | 0.30 | 1 wrong site |
| No exception for an overflow beside a silent standby | Enabling `hasReceiverKeptAddress` | `any` | 79.60% | 79.60% | 0 | 0 |
| An ID that different packets carried is void | Omitting `voidSharedMarks` | `any` | 79.60% | 79.60% | 0 | 0 |
| [Packets can overtake a slow last mark](all-clear-scope.md) | Omitting `estimateHiddenLoss` | `any` | 79.60% | 79.64% | 0.04 | 0 |
| A leave that may be an unreported flood names no bystander | Ignoring `IsUnexplainedLeave` in `findFlood` | `any` | 79.60% | 79.87% | 0.27 | 0 |
| | | `protocol_1` | 74.55% | 77.48% | 2.93 | 0 |
| A link that may drop only marked packets is not named | Omitting `doubtFinalLoss` | `any` | 79.60% | 80.37% | 0.77 | 0 |
| [A lossy link needs fingerprints](link-inequality.md) | Here the agents lose `HasFingerprints` | `any` | 75.48% for such agents | 79.60% with fingerprints | 4.1 | Not applicable |
| [A flood needs a switch that knows its next hop](all-clear-scope.md) | | Not simulated: the stand-in switch does not flood | | | | |
| [Probes need a confirmed source](all-clear-scope.md) | | Not simulated: every simulated trace names its source | | | | |

**What this does not show.**

- The series are too short for the wrong verdicts that the forms prevent, which came about once in 150,000 schedules or need a real switch. Each form has a test of its own case.
- A cost of 0 for the standby's overflow may mean only that no schedule had that case.
- All stand-in agents but those of protocol 1 have hop counters. On Linux hosts, the first form withholds every healthy flow of many short connections that waits for loss.
- Seed 86001012 has one untrue `sample_incomplete` in every series but `any`, with and without each form.

The narrower claim about replies, and the loss rate that is no longer shown without counts, change no outcome.
