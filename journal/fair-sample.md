# A sample that represents the flow

## Problem

ae698d2 marked the first packet after each interval, or after a random delay in its first half. In bursty traffic that is the
head of a burst, and queues drop tails: flows that lost 70% had samples that lost 0.1%. Two traces of one periodic flow took
turns, so that one saw every loss and the other none.

The rate limit stays: at most rate × t + 2 marks in any t seconds. At the full rate that leaves no freedom but the choice of one
packet in each fixed slot of one interval. A mark that comes after its slot moves all later slots, and is never made up.

## Method

    go test ./agent -run 'TestSampleHas|TestOffloadedSample' -v

Each pattern runs on a virtual clock with 100 or more seeded samples of 300 packets at 10 marks a second and a window of 60 s. "Covered" is the
share of samples whose 95% Wilson interval holds the flow's own loss rate. The time is that of the slowest sample.

## Options

Only the last two were built. The others fell to a counterexample on paper.

| option | why not |
|---|---|
| A random index among the mean packets of a slot | With 15 bursts of 10 a second a slot has 10 or 20. An index below 15 marks positions 1 to 5 twice as often. The first version for kernel datapaths did this, and showed 35% for a loss of 50%. |
| One random packet in each block of N packets, skipped if the limit refuses it | The refused ones are the later marks of a burst, so tails are left out again. It also needs N a few percent high, which is a second of wait. |
| A pool of positions drawn from past packets, each marked when it next occurs | Unbiased by construction, but rare positions fill the pool. Each rule for evicting them brought a bias back. |
| Per burst, with a probability of 1 over the bursts that the slot still has time for | Right for bursts and periodic flows. For Poisson traffic through a queue it showed 15.4% for 22.4%, and 18.4% once close packets no longer formed bursts: a time favors the packets after a long gap. |
| **Per burst, with a counted number of bursts skipped** | Chosen. The same Poisson flow shows 21%. |

`burstModel` splits the flow into bursts by its gaps, and predicts a size that covers nearly all packets of the next one. When a mark is due, the group skips a
random number of the bursts that the slot is expected to have, divides the predicted size into one stratum for each available mark, and marks a random position in
each. A burst that is shorter than predicted may get no mark. That costs time, and keeps every packet equally likely.

Samplers of one port, selector and filter share a group. They take turns in rounds, in a new random order each round. Before, a packet updated each of 500 samplers.

## Results

Losses and coverage are in percent.

| traffic | flow's loss | ae698d2: sample | covered | cap or window | now: sample | covered | cap or window |
|---|---|---|---|---|---|---|---|
| periodic 12/s | 19.8 | 19.8 | 100 | 30.0 s | 19.7 | 100 | 30.0 s |
| periodic 12/s, policed to 10/s | 16.7 | 14.9 | 74 | 30.0 s | 16.3 | 63 | 30.0 s |
| periodic 12/s, with pauses | 19.8 | 19.7 | 100 | 32.1 s | 19.6 | 100 | 32.3 s |
| periodic 50/s, with pauses | 20.0 | 21.7 | 22 | 31.9 s | 19.8 | 94 | 32.2 s |
| 12 bursts/s of 3, with pauses | 33.3 | 0.0 | 0 | 32.0 s | 33.9 | 97 | 32.0 s |
| 12 bursts/s of 20, with pauses | 40.0 | 0.2 | 0 | 32.9 s | 40.4 | 94 | 32.0 s |
| periodic 20/s | 50.0 | 43.0 | 0 | 29.9 s | 50.4 | 93 | 30.0 s |
| periodic 50/s | 20.0 | 17.0 | 0 | 29.9 s | 20.0 | 91 | 30.0 s |
| periodic 1000/s | 25.0 | 24.9 | 95 | 30.0 s | 24.9 | 97 | 30.0 s |
| Poisson 20/s | 19.9 | 20.0 | 99 | 33.0 s | 19.9 | 99 | 34.2 s |
| Poisson 50/s | 19.9 | 19.9 | 98 | 30.1 s | 19.6 | 96 | 31.6 s |
| Poisson 20/s, queue | 22.2 | 7.5 | 0 | 33.0 s | 10.9 | 0 | 34.3 s |
| Poisson 50/s, queue | 22.3 | 7.2 | 0 | 30.2 s | 14.2 | 1 | 31.8 s |
| Poisson 500/s, queue | 22.4 | 12.1 | 0 | 30.0 s | 21.5 | 96 | 30.2 s |
| 10 bursts/s of 2 | 50.0 | 0.0 | 0 | 30.0 s | 49.7 | 97 | 30.0 s |
| 10 bursts/s of 20 | 70.0 | 0.1 | 0 | 30.0 s | 69.5 | 94 | 30.0 s |
| 10 bursts/s of 20, over 40 ms | 70.0 | 26.7 | 0 | 30.0 s | 69.5 | 93 | 30.4 s |
| 15 bursts/s of 10 | 50.0 | 0.1 | 0 | 30.0 s | 49.7 | 97 | 30.0 s |
| 50 bursts/s of 20 | 10.0 | 0.1 | 0 | 30.0 s | 9.9 | 96 | 30.0 s |
| 10 bursts/s of 1 to 40 | 25.7 | 1.2 | 0 | 30.8 s | 25.1 | 98 | 44.4 s |
| 5 bursts/s of 40 | 72.4 | 0.9 | 0 | 59.9 s | 72.2 | 99 | 38.5 s |
| a burst of 500 in 4 s | 70.0 | 8.1 | 0 | 15-21 marks | 68.0 | 99 | 29 marks |
| 1 s on, 1 s off | 49.8 | 45.0 | 100 | 56.0 s | 47.4 | 100 | 276-300 marks |
| periodic, then bursts | 25.0 | 4.1 | 0 | 30.0 s | 24.3 | 95 | 30.2 s |
| periodic, then bursts over 40 ms | 25.0 | 11.7 | 10 | 30.0 s | 25.1 | 95 | 31.8 s |
| periodic 2000/s, then 20/s | 25.0 | 24.1 | 15 | 30.8 s | 24.7 | 95 | 30.2 s |
| bursts, then periodic | 25.0 | 22.6 | 9 | 30.0 s | 24.7 | 95 | 31.2 s |
| 2 traces, periodic 10/s | 50.0 | 50.0 | 0 | 60.0 s | 50.0 | 100 | 60.0 s |
| 4 traces, 10 bursts/s of 20 | 70.0 | 0.0 | 0 | 30.0 s | 69.9 | 93 | 30.0 s |
| 500 traces, periodic 500/s | 20.0 | 20.0 | 96 | 59-61 marks | 20.0 | 98 | 60 marks |
| 100 traces, 5 bursts/s of 40 | 72.5 | 72.4 | 95 | 116-127 marks | 72.5 | 94 | 120 marks |

In the lab, one run each on a busy machine: 30 flows whose bursts overflow a queue all end `dropped`. Of 500 traces that share a flow of 50 packets a
second with 20% loss, 194 end `dropped` and none `no_loss`.

## What is not fair

- **Loss that follows the number of packets in a slot.** A Poisson flow of 2 to 5 packets a slot through a short queue loses in its busy slots, and each slot gets one mark.
  The sample shows half to two thirds of the loss. A uniform sample would need a rate so low that the limit never refuses a mark, by estimate about 50 s for the cap. The wait
  was preferred, because the flow counters give the true rate. At 50 packets a slot the bias is within the interval.
- **12 packets a second policed to 10.** Five of six packets are marked, and the sixth has the period of the loss. The mean is right, and single samples are off by up to half.
- **Bursts of varying size** reach the cap in 44 s, not 31, because the small ones often get no mark.
- The first packet is marked at once, so one mark of each sample is the head of a burst.

## Can selection by index remove the bias?

The second attempt looked for a sampler that is unbiased for every arrival pattern, within the rate limit and without a longer wait, and preferably simpler than `burstModel`.
**No such sampler exists.** A loss can depend on anything, so every packet needs the same probability p. A span of t seconds with n packets then gets p × n marks on average, and
p × n ≤ rate × t + 2 must hold for the most crowded span. `experiments/sample-frontier.go.txt` computes that p for 300 Poisson flows, and runs the other designs, which it tells the true rate.

Each cell has the sample's loss, the share of intervals that hold the flow's 22%, and the mean time for the cap. The queue holds 4 packets and serves 80%.

| sampler | 20 packets/s | 50 packets/s | 150 packets/s |
|---|---|---|---|
| Whenever the limit allows: the least time of any sampler | 7.4, 0%, 32.0 s | 7.0, 0%, 30.0 s | 7.3, 0%, 29.9 s |
| `burstModel`, with its slowest time | 10.9, 0%, 34.3 s | 14.2, 1%, 31.8 s | |
| Every n-th packet, at the full rate; a refused mark is dropped | 13.6, 2%, 36.5 s | 18.6, 67%, 33.1 s | 21.4, 93%, 31.2 s |
| The same; a refused mark is made up later | 7.6, 0%, 32.2 s | 8.6, 0%, 30.5 s | 10.8, 4%, 30.2 s |
| Every n-th packet, n 20% higher, dropped | 16.9, 44%, 40.0 s | 21.4, 95%, 36.7 s | 22.4, 95%, 35.9 s |
| Every n-th packet, n 45% higher, dropped | 20.3, 95%, 45.1 s | 22.2, 98%, 43.3 s | 22.2, 95%, 43.3 s |
| Marks that match the flow in recent density, by feedback | 16.4, 35%, 42.3 s | 16.9, 43%, 35.1 s | 21.4, 96%, 31.2 s |
| **Any exactly uniform sample needs** | **50.8 s** | **38.0 s** | **32.1 s** |

- The index is not what causes the bias; the refusals are. Making them up restores the time and the whole bias, because the first packet that the limit allows follows a gap.
- The feedback looked promising on paper: Poisson arrivals see time averages, so only the choice within a slot seemed wrong. It costs nearly the time of the index, and shows 4% for 10% behind a queue of 16.
- 12 packets a second policed to 10 have the same cause. Without losing time the skipped packet can be one of only two in each six, so it keeps its phase.

The sampler stays. A uniform one would add 6 to 17 s to each healthy trace of such a flow, and by the same bound to any flow whose sender pauses, where the target for the excess is 0.5 s. It would buy a rate that the flow counts already give exactly.
The verdict states only that rate, so the tests now require the confidence interval of it, in every run of all 31 patterns. Its largest error with 300 marks is 0.8 points. The three patterns above keep a lower bound on what their marks show, at 95, 45 and 60% of the loss
where it was 40%. The time limits of eleven patterns were lowered to within 0.5 s of their results.

On a cluster, against the ledger, with 30 traces each that ended early after about 70 marks (one run, on a busy machine):

| traffic | ledger | verdict's flow counts | largest error | in the interval | marks | in the interval |
|---|---|---|---|---|---|---|
| Poisson 20/s, queue | 21.1 | 21.0 | 4.1 | 30 | 9.8 | 7 |
| Poisson 50/s, queue | 22.4 | 22.5 | 2.2 | 30 | 13.7 | 18 |
| periodic 12/s, every sixth lost | 16.0 | 16.1 | 0.5 | 30 | 18.5 | 30 |
| 10 bursts/s of 20, queue | 70.0 | 69.7 | 1.1 | 30 | 68.3 | 30 |

Partial counts do not replace the sample. With 64 connections and a link that lost half of its share, they showed "at least 3%" where 14 of 205 marks were lost.

## Wrong guesses

- "An overestimate only slows the sample, so it is harmless." On a busy host the lab's senders pause and then send their backlog, and 12 bursts of 3 a second took 36 s. With simulated
  pauses it was 37.7 s, against 32.0 s for ae698d2. A burst that the gap before it explains now counts as one of the usual size: 32.0 s.
- The first version of that let the discounted sizes vote for the usual size, which then never changed: after a change from periodic traffic to bursts the sample showed 16% for 25%.
- Uneven traffic first ended a burst at twice the mean gap. A steady flow with frequent pauses then became one burst an interval, and took 56 s where ae698d2 took 36. At 0.75 of the mean gap it takes 37 s.
- With a memory of 8 to 16 s alone, a flow that fell from 2,000 to 20 packets a second took 36.4 s, and one whose bursts stopped 40.0 s. The model now forgets when the expected packets or bursts fail to come: 30.2 and 31.2 s.

## Kernel datapaths

With `Config.Offload` the agent sees no packet times. It reads the matched count once an interval, and offers a mark with a skip count below a count that an interval really had, which is a multiple of the size of regular bursts.

| traffic | flow's loss | sample | covered | cap or window |
|---|---|---|---|---|
| periodic 12/s | 19.8 | 19.7 | 100 | 30.0 s |
| periodic 20/s | 50.0 | 50.0 | 93 | 30.0 s |
| periodic 1000/s | 25.0 | 25.0 | 93 | 30.0 s |
| Poisson 50/s | 19.9 | 20.0 | 97 | 32.8 s |
| Poisson 500/s, queue | 22.4 | 20.7 | 91 | 30.2 s |
| 10 bursts/s of 20 | 70.0 | 69.6 | 96 | 30.0 s |
| 15 bursts/s of 10 | 50.0 | 50.1 | 97 | 30.2 s |
| 5 bursts/s of 40 | 72.4 | 72.3 | 92 | 42.0 s |
| a burst of 500 in 4 s | 70.0 | 67.3 | 94 | 19-30 marks |

It does not model bursts of varying size, whose heads it favors, and it reports no competing traces.

## Details at 0.4.0

The manual has these in shorter form.

### The sample (integration.md)

Package `agent` learns the size of a flow's bursts from the gaps between its packets, and marks a random position. Traces of one flow take turns in random order.

| traffic, at 10 marks a second | time for 300 marks | the sample's loss rate |
|---|---|---|
| Periodic, or 10 or more equal bursts a second | 30 s | The flow's, within its confidence interval |
| Poisson, 50 or 20 packets a second | 32 or 34 s | The same, but only half to two thirds of it if a short queue causes the loss |
| 10 bursts a second of 1 to 40 packets | 44 s | The flow's |
| Fewer than 5 bursts a second | 2 marks in each burst | The flow's |
| Below the rate | Every packet is marked | |

The loss rate in a verdict is that of the flow counts. Complete counts gave the flow's rate in every run of every pattern; partial ones give a lower bound. Do not compute one from the marked packets of irregular traffic
between about 0.3 and 20 times the mark rate. The limit refuses marks when packets crowd, which is when a queue overflows: a uniform sample of Poisson traffic would take 38 s at 50 packets a
second and 51 s at 20. A periodic flow just above the rate can likewise lose the very packets that the limit skips.

`go test ./agent -run TestSampleHas -v` measures these on a virtual clock. The journal has more patterns.
