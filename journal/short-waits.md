# A denial in three seconds, and one margin for a lossy link

With the default settings, a denied connection waited 9 s and a lossy link 13 to 15 s. Both marked for 6 s, because a loss had to last 5 s. The link's last mark then needed its 5 s too.
Virtual times are medians of `BenchmarkReferenceTrace/defaults`, with 100 seeds. Real ones are from `peak-defaults` on 4 cores, at a scale of 0.1 to 0.2 and with 20 to 40 s of arrivals.

## Denials

Marking stops when one hop has denied the first 16 marks of one connection. If the records then show any other fate, it resumes. 16 marks show a rule that spares a quarter of the packets
with 99% probability. Three marks, as in an earlier prototype, would miss that in 42% of the traces.

| design | virtual, denied at the fifth hop | real, a third at the first hop |
|---|---|---|
| Before | 9.0 s | |
| Fetch the records of the hop that suspects a loss, and stop on a denial among them ([patch](experiments/denial-by-fetch.patch)) | 3.3 s | 3.10 s, 86 traces |
| The hop's status says `denies_all_packets` | 3.4 s | 3.01 s, 600 traces |
| **And all hops are asked as soon as the sampler has stopped** | 3.0 s, 300 seeds | **2.88 s**, 600 traces |

Wrong guess: the status alone would save a record delay. With no record in the log, the tracer waited for the first hop's batch before it asked the others, so it still paid two. The status also
saves three requests and an analysis. An agent of 0.3.0 does not send it, and gets the full sample.

**It cost `incident` answers.** Seven of its 10 misses omitted the overflowing gateway. In a run of 180 denied flows behind a receive queue that drops 12%, 30 verdicts did, because their 16 marks had all
passed. The queue's drops of any flow are in the watermark, so they now resume marking: 0 of 180. A link that loses 12% of a slow flow before a denial has no such sign, and is omitted about once in eight.

## Links

A sampler that has 66 marks in under 4.3 s pauses there if a link has taken a tenth of them. The round that proves the first loss then ends the trace, while the margins of the later marks pass.

| trace | before | after |
|---|---|---|
| Dead link, virtual | 15.0 s | 9.5 s |
| Link that loses 30%, virtual | 13.1 s | 9.6 s |
| Link that loses 2%, virtual | 11.9 s | 11.9 s: no pause |
| Group `link-loss`, real | | 9.92 s and 9.77 s |

A stop would be simpler than a pause, but a resumed trace never gives `no_loss`, and a slow link looks dead for 5 s. The pause had three costs of its own:

- **Late packets lost their `no_loss`.** Reordering makes the counts partial, so nothing covered the pause. The sample now begins again after it, with 234 marks. The lab still scores that as a miss,
  because it is under 80% of the reference's sample.
- **The counts diluted the loss.** The packets of the pause were counted as entered, and their loss is unknown: "at least 10.9%" for a link that lost 30%. They are now left out, and the counts are partial.
- **`lasting_loss` would have been untrue** of marks that span 2.2 s. The cause is `link_loss`.

Not built: marking on, and leaving the marks of the last 5 s unproven. It needs no pause, but two thirds of a verdict's vanished packets would be unproven.
A link that loses both directions still pays the margin twice for its replies, which start after the first round.

## Omitted sites

`simulate --full-size`, seeds 1 to 1,500: 56 of 7,392 verdicts omitted a site before, and 59 with both rules. The two were not measured apart.

## A regression: the link that is slower than the margin

The pause first ended the trace at its first proven loss. On a healthy link with a delay of 6 s, that proof was withdrawn a second later, and the resumed sample was
`sample_incomplete` in 112 of 120 simulated traces, against none before. The pause now ends a trace only once the margin of its last 22 marks begins to pass: none of 120.
The median wait for a lossy link rose by 0.3 s, and by 0.7 s behind the compact mark (12 simulated traces each).
