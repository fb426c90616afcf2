# What a verdict says first

**Problem.** The headline was the largest *proven* site. With a dead router behind a link that lost 2 of 300 packets, it read "2 of 300 dropped between A and B;
298 unproven", the next step sent the engineer to that link, and lists showed only "2/300". A second site got a count, but no rule and no next step. A delay of
250 ms got "check the guests".

**Choice.** One list of *groups*, each a proven site or an unproven cause, ordered by size. The headline, the next step and the finding in lists are three
renderings of that list, so they cannot disagree about what leads.

| question | options | choice |
|---|---|---|
| What is one group? | One for each `Uncertainty`; one for each reason and switch | The second. A dead router behind two senders is otherwise two halves, and loses to a site of 40%. |
| 10% of what? | The marked packets; those not shown delivered | The second, which includes every group of the first. At least three sites are listed whatever their size, as before. |
| Granted IDs that may be unused | Ranked by their number; after packets that were seen | After. The first version ranked by number, so "up to 200 unproven" after a reboot would have led over 66 proven denials. They are still listed. |
| Next steps for 50 sites | All in `next_step`; the listed ones | The listed ones, which bounds what every row of a list carries. Each other site has its step in the path. |
| The NIC as first suspect | Whenever its drop counter moved; never; when several links into it lose | The last. The counter covers all tenants, so alone it says little about this flow. |

A wrong guess: the follow-up clause first read "2 more dropped" after "298 packets left A for B", which made the 298 sound dropped. The first site now always has the
full form, "2 of 300 marked packets dropped".

## Delay

A fixed threshold fails both ways: 20 ms is an outlier in a hop whose neighbours take 50 µs, and normal on a path between regions. A ratio alone fails when every hop is slow, and
fires on 200 µs against 10 µs. The rule, after subtracting the clocks' uncertainty: a mean of 100 ms, or a mean of 20 ms with either ten times the path's median or one packet at 200 ms.
The last clause is for a queue that delays a tenth of the packets. One slow packet alone does not count: on a busy machine most traces have one. These thresholds are reasoned, not fitted to data.

## A window without a rate

| rate | both directions flow | no replies |
|---|---|---|
| cap / window | Ends at half of the window | Full sample, full window |
| cap / window / 2 | Full sample, full window | Half of the sample, full window |

The ticket is "loss every few minutes", so covering the window matters more than the sample's size, and the second was chosen. Gateways divide the rate in the same way if the flow may have
several connections. Changing the rate as replies appear would get both, but agents of protocol 1 cannot.

A stored request has every default filled in, so `rerun --window 5m` kept the rate of 30 and the deadline of 300 s, and undid the feature. Guessing from the values which were defaults fails
for an operator's lower maxima, so the request now records them in `defaulted_fields`.

## Reading real verdicts

Every distinct headline of `cases-sampling`, `cases-hops` and `cases-links` was read, and three traces in full.

| it read | it now reads |
|---|---|
| "took 23 µs ± 18 ms, max 1.9 ms" | "took under 18 ms" |
| 52 of 233 marked packets lost (22%), and beside it "266 of 2171 packets (12.3%) missing" from partial counts | "at least 266", and the timeline's bars use the marked packets unless the counts are complete |
| "142 of 752 packets missing, 142 of them at router-7" | "all at router-7" |
| Two next steps for one full queue, for its loss and for its delay; two for replies that were not traced | One each |
| A link that turned slow just before the deadline: "rerun with a lower rate" | That the packets may have been late or lost on that link |

## Details at 0.4.0

The manual has these in shorter form.

### Drop reasons (verdicts.md)

A site without a reason that loses only packets above the size of every delivered one is reported as an MTU black hole, with both sizes, if chance gives that less than once in 1,000 samples.
