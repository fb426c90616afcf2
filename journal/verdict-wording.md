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

### Tracing (cli.md)

| the ticket says | command |
|---|---|
| Loss every few minutes | `hoptrace trace --vm vm-42 --flow FLOW --wait-for-loss --window 1h` |
| Only new connections fail | `hoptrace trace --vm vm-42 --flow FLOW --tcp-flags syn` |
| Only large packets fail | `hoptrace trace --vm vm-42 --flow FLOW --packet-size 1400-` |
| It is slow | Any trace. The headline leads with a hop or link whose delay stands out. |
| Only the VM is known | `hoptrace trace --vm vm-42` |
| Only an address is known | `hoptrace trace --flow 203.0.113.7:443`; add `--tenant acme` for a private one |
| It happened last week | `hoptrace list --note 4711 --since 14d` |

A terminal shows provisional counts while the trace runs, and what it waits for: a switch that does not answer, a first packet, or a collector. A pipe gets only the result, without color; `NO_COLOR` turns
color off on a terminal. The flow as it was understood, those provisional causes, and other notices go to standard error. Ctrl-C ends the wait and
leaves the trace running.

`in` and `out` count distinct marked packets, discovery packets included. Hops with the same number are branches. `X` marks
proven loss, and `?` missing evidence or a restart. A rewrite shows the tuple of one packet. Verdicts explains each outcome.

The first four lines are the lead. The headline (`Details`) and the next step take the groups of packets that were not shown delivered in order of size, proven or not: the largest, every other that has
10% of them, and at least three proven sites. A smaller site has its next step in the path. After `no_loss`, the next step names what limited the sample.

| the output says | meaning |
|---|---|
| `flow packets`, `flow 5000, 3 missing` | The flow's packets, marked or not, that entered a hop or link, and at least how many did not come out. `partial`: some connections or some time were not counted. Counts name no hop. |
| `took 420 µs ± 150 µs`, `took under 40 ms` | The mean time on a link. The uncertainty comes from relating two clocks; one clock times a hop, so a hop has none. |
| `Delay: packets in B took 250 ms` | Less its uncertainty, the mean is 100 ms or more; or it is 20 ms or more, and ten times the path's median or with a packet at 200 ms. |
| `02:00:01 [....XX..?..] 02:00:16 UTC` | The timeline. `X`: marked packets were lost in that period. `?`: only the counts show loss, which they do at the connection's next marked packet. Times are the submission's plus the trace's age. |
| `48 of 66 marked packets dropped between A and B ...; the other 18 vanished there too` | No marked packet crossed the link. The first 18 were sent before B counted the flow's unmarked arrivals, so they are `mark_unverified`. |
| `A restarted from ... to ..., which the sample does not cover` | Every marked packet was delivered, but none was marked in that period. |

### Output and exit codes (cli.md)

Every command in the table, except `completion`, takes `-o text`, `-o json` or `-o markdown`. JSON has the field names
of the API. `hoptrace get ID -o markdown` gives a summary to paste into a ticket. In all three formats, control
characters in rule texts, names and notes are escaped.
