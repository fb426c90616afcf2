# Ending a trace when its answer is known

The released tracer always spent the cap: 32 s for a flow whose loss was plain after 2 s, 183 s for a sparse flow that was denied, and the whole deadline behind a dead router.

## The rules

| rule | marking ends when |
|---|---|
| Lasting loss | Loss at one site has lasted 5 s and goes on, each direction has 66 marks, and every site with 3% counted loss has a proven loss. 66 marks show a site that takes 10% with 99.9% probability. |
| Slow replies | As above, but slow replies need only as many marks as come in the time of a sample at the rate limit, and at least 29 (95%). The costs below were measured with 10 s for that time. |
| Sparse total loss | One site has taken every packet for 10 s, and at least 3. |
| Unobservable path | As for lasting loss, but the packets end at a switch that is down or at a leg without marks. |

None applies to `no_loss` or `no_traffic`.

## What they cost

The simulation at full size (`simulate --full-size`, seeds 1 to 1,500, 7,392 traces), built with one rule removed at a time. Counted: verdicts that omit a site with 10% of the reference's sample.

| build | omitted sites | cost of the rule |
|---|---|---|
| All rules | 54 | |
| Without slow replies | 54 | 0 |
| Without sparse total loss | 41 | 13, 0.18% |
| No early end | 15 | 39 in all, **0.53%** |

**That misses the limit of 0.1%** on this workload. Its faults begin and end at random times, and most traces have several. Of the 20 omissions in seeds 1 to 450, about half were of a fault that began
after marking had ended, which no rule can foresee; 3 were in traces that had not ended early.

Where faults last, as in `incident` (scale 0.05, one run), one trace omitted a site, about 0.03%: it ended at 81 marks with 7 packets proven at a link, under the tenth that the score asks for.

## What they gain

`incident` at scale 0.05, one run each on a busy machine, before the changes below.

| | released | with the rules |
|---|---|---|
| Loss wait, p50 and p99 | 31.5 s, 58.1 s | 11.7 s, 26.9 s |
| Dead switch wait, p99 | 300 s | 23.5 s |
| All waits, p99 | 61.2 s | 34.7 s |

The gain of each rule by itself was not measured. Each serves other traces, so the rows above are nearly that.

## The slowest traces, and what was tried

- **47 of the 60 slowest lossy traces waited for replies.** With 60 to 75% forward loss, replies came at 3 a second. The first rule asked for 66 of them, the second for 44 (99%), and the present one for 29. The simulation shows no cost of that.
- **One lost status cost the whole cap.** A hop reported its first sign of loss once, and the gateway's connection lost 5% of its messages. The agent now repeats it at the 4th and the 16th sign. Polling every hop instead would have cost each healthy trace messages.
- **A silent origin kept the others from being asked.** The trace stayed in its marking phase until the deadline, and healthy hops got `records_incomplete`. They are now asked 0.5 s after the request to stop.
- **A longer pause for a rebooting hop lost.** The pause of 10 s ended just as the lab's reboot did, and 13 packets met the hop before its rule was live. A pause of 20 s made 70 `hop_restarted` misses in 1,000 schedules instead of 65,
  because it uses up short deadlines. Pausing until the hop is back or down, if no packet gets past it, made 62, but added 7 s to every trace through a router that had just died. The pause stays 10 s.
- **A long queue kept the loss from counting as recent.** Behind a receive queue of 2.4 s, proofs trail the latest mark by 7 s, and 43 of 78 lossy traces spent their cap. Recency is now measured against the latest
  packet whose fate is known. Those 43 had waited 38.7 s at the median; in the next run of 100 traces, the lossy ones waited 20.8 s.
- **Discovery used the sample's window.** A sparse flow's window could end with only discovery packets marked. The sample now gets that time back, which raised the simulation's conclusive share from 87.3 to 87.9%.

## What each rule costs, and why the limit stays missed

The same 7,392 traces, on later rules. The miss now says whether the omitted site lost any packet of the flow before marking ended, so the two causes can be counted apart.
Each row removes one rule from the full build. The wait is the mean over answered traces that lose 10% or more, in virtual time.

| build | omitted sites | of which had lost nothing yet | the rule's cost | loss wait, s |
|---|---|---|---|---|
| All rules | 61 | 47 | | 18.3 |
| Without lasting loss, which includes slow replies | 30 | 15 | 31, 0.42% | 30.9 |
| Without sparse total loss | 50 | 37 | 11, 0.15% | 21.1 |
| Without slow replies | 58 | 44 | 3, 0.04% | 18.8 |
| Without the unobservable path | 61 | 47 | 0 | 18.3 |
| No early end | 17 | 3 | 44, **0.60%** in all | 43.5 |

Sites that were already losing packets are omitted 14 times with early ends and 14 times without. So the whole cost is in sites that had lost nothing when marking ended. I shrank 17 of the schedules and listed the faults' times for all:

- In most, the fault or a change of route began 0.6 to 18 s after the last mark. The generator starts 30% of its faults at a random time in the first 30 s.
- In a few, an earlier site took every packet until its own fault ended.
- In about ten, the reference expects a loss that the network never applies: a full `vm_nic` queue on a hop that exits to the outside, a loop, or later fragments. They count only when the sample is under 80% of the reference's.

Up to its last mark, such a trace has seen exactly what it would see without the second fault. No rule can tell the two apart, and the only remedy is to mark for longer. Dropping the rule for lasting loss would still leave 0.18%, and give up
half of the gain, which `peak` needs for its loss wait of 12 s. The rules stay, and the limit is reported as missed on this workload.

Wrong guess: I expected the omissions behind an overflowing queue to be early ends too. Marking now goes on while 3% of the marks have vanished on a link that no count has verified. In the simulation that changed
two traces from `lasting_loss` to `sample_complete`, and both still omit the link, because its queue reorders packets. It is kept for queues that keep their order, whose proof needs 30 marks that cross.

## An earlier second round

Measured on virtual time, with 4,800 traces each of the mixes of `peak` and `incident` (scripts like those of `experiments/wait-scripts.py`). A partial loss marked for 8.2 s where 66 marks take 6.6 s, because the round that can end
a trace came 6.65 s after the first sign of loss: a loss on a link showed only a transit bound later. A later mark that has crossed shows it at once, which suffices for deciding when to stop.

| change | loss wait p50, `peak` | `incident` | watermarks a trace |
|---|---|---|---|
| None | 9.95 s | 11.08 s | 12.5 and 17.1 |
| That round 5.7 s after the sign | 9.61 s | 10.81 s | 12.9 and 17.7 |
| Retry delays that vary between 1 and 2 s, alone | | 11.08 s | |

The second change was a wrong guess, and is not kept. The slowest traces had not reached the gateway for 20 s, which looked like retries that kept meeting its stalls, every 2 s.
What is left of the wait is the first hop's arming (1.5 s), the marks (6.6 s), and the last mark's transit bound and records (1.5 s). Replies add their own first hop's arming, which is most of the excess of 1.4 s at p99.
