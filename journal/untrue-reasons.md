# False `no_loss`, untrue reasons and leaked rules

Campaigns over 850,000 schedules of 0f5683d left 710 shrunk failures. 459 stem from the arithmetic of flow counts, which has [its own entry](counts-in-verdicts.md). This one is about the other 251.

| finding | schedules | root cause | change |
|---|---|---|---|
| `no_loss` for a flow that lost packets | 92 | See the next two sections. | `SampleRepresentative`, honest coverage, a provable period |
| `records_incomplete` | 44 | A hint that had sent packets was dropped from the stored evidence, and so looked silent. A link that was silent put the only fetch past the deadline. A new clock sample displaced the one that a premise rested on, and nothing fetched again. After an outage, a switch was blamed 1 s after it was first asked. | Each fixed. A missing report is now the tracer's outage unless the switch had 6 s. |
| `no_traffic`, forward | 31 | The time between two switches of a migrating NIC used up the window. A restart before the first status left no trace. | The new switch gets the rest of the window, and the premise sums the windows. An agent that started after the submission withholds the claim. |
| "No replies were seen" | 10 | The deadline stopped the origin after 50 ms, or the only request arrived after it had closed. | It must watch for 1 s, with a delivery in that time. Behind a NAT, a wildcard's replies are "not sampled". |
| `hop_not_armed` | 34 | A sampler that was created and stopped by one request blamed its switch. | It does so only after 3 s. |
| A rule left installed | 14 | The simulation's controller stopped when all traces had finished, so an isolated collector never learned of that and renewed its leases for ever. | The controller runs until the last fault has ended. The product was right. |
| The headline omits the largest group | 13 | IDs that may be unused were added to a group of seen packets, and packets that were marked but had no record counted as maybe unused. | Both are counted for what they are. |
| A stall that is not disclosed | 8 | An origin without marks is no node of the path. An origin that stopped answering could not report one. | All origins are listed. Marks that leave time for a stall need the origin's report. |
| A packet in the wrong direction, or an undeclared discovery packet | 5 | A restore brings back grants whose IDs had gone to other samplers. | After a restore a packet needs its first hop's record, and none is left out. |

## Pauses

Marking pauses while a hop restarts, stalls or arms, and while grants are late. Two premises guessed at that from its causes: `PathNotStalled` from delays and NIC discards, `PathUninterrupted` from
restart and stall facts. They missed a paused middle hop with protocol 1, a pause for lost statuses, and every loss that merely coincided with a pause. One of them also gave untrue `hop_stalled`.

`SampleRepresentative` measures the pause instead. A sampler's window runs only while it can mark, so marks times the mean interval is the time that the sample stands for. If the rest is a share u of the
period, and the counts bound the loss by a share c, the flow may have lost min(u, c) unseen. `no_loss` is wrong if n uniform marks miss such a loss with a probability under 0.01%, so the premise is
(1 - min(u, c))^n >= 0.1%. The factor of 10 allows for u being a share of the time and not of the packets: ln 0.001 / ln 0.0001 = 0.75. For 300 marks that is 2.3%, and for 20 it is 29%.

Rejected: gaps between marks, in time or in packets. Bursts and Poisson flows have long natural gaps, and a wildcard has no common count.

| step | conclusive, default series | full size |
|---|---|---|
| Before | 88.21% | 95.7% |
| The first version | 84.67% | 94.1% |
| The period begins after the search for the path, and packets before it are no possible loss. An origin of replies watches for 1 s before it is told that it gets no ID. A cap of 1 has no replies to sample. | 88.48% | 96.3% |
| With provisional packets, which came from other work, and a last fetch before the deadline | 89.23% | 96.8% |

Looking at the new misses found two deadlocks in the division of IDs. With both directions and a cap of 8, marking stopped for 50 s without any fault.

## Coverage and the period

Counts were called complete although the replies had changed their tuple, the first hop's last watermark was missing, or 2 packets were missing and a third could hide behind an overtaking one. All are partial now.

The period was too long in three ways, and so claimed times that nothing had watched: it was dated by a clock that was uncertain by seconds, by the arrival at a stalled next hop, or by a sampler that
had reopened after a restart and had no IDs. It now ends at the last mark if the IDs were used up, and for replies at the last mark that shows their tuple.

## Thin samples

A sample that competing traces had thinned needed 16 marks and counts of nine tenths of the flow. The 16 stood for "the deficit is not put down to overtaking", and was chosen after 29 had failed a test.
The balances now state how many packets are uncertain, so the rule is the one above: the counts must exclude each loss that the *full* sample would not have missed. For a cap of 300 that is 2.3%, which is stricter than before.

## Replies that nobody watched

The outcome was `no_loss` whenever the replies had no sample and the reason `sample_incomplete`. Now they decide it unless their first hop watched for 1 s and saw none, cannot mark, or the cap is 1.
Making every such trace inconclusive without that second of watching cost 155 of 6,130 answerable traces.

## Forward packets counted as replies

A second driver that has not yet read a regrant takes the delivery of a reply for that of a forward packet, and proposes an origin of "replies" at the first hop. Its write fails, because the state has changed,
but the proposal outlived it and went out with the next. `TestRegrantedReplyOpensNoOriginAtTheFirstHop` reproduces that. The guard that compared tuples is gone: proposals are derived anew from each state.

## Checks that changed

| check | why the verdict was true | still rejected |
|---|---|---|
| Evidence is taken to be closed at the deadline if a control fault held the verdict up. | It was judged as if closed 2 s before it became readable, seconds later. | A watermark that was due by the deadline and not asked for |
| A watermark that was issued in time and handed over late excuses `records_incomplete` in an outage. | The baseline delay of records is no injected fault, so it was overlooked. | The same |
| A sample rule that took 3 s, or a standing rule that is not live, excuses `hop_not_armed` in an outage. | No collector causes either. | A rule that had 1 s |
| The last packet may take as long as the slowest mark before it is missing. | The check allowed only the transit bound on paths with delays of seconds. | A watermark after that time |
| `sample_incomplete` is true of a full sample with a gap of 4 intervals in which packets flowed. | It is the new premise's reason. | A gap in the flow, or a shorter one |
| A gateway need not report a stall after its sampler has ended, if another marked later. | It no longer watched. | The same for the last sampler |
| A receive queue that holds packets for 1 s is a stall. The wording is now "no packets of the flow". | The agent cannot tell it from a stalled queue of the VM, and must report that. | A queue of 0.5 s |
| Stricter: "no replies were seen" is checked under wildcards too. | | |

## The second campaign

10.6 million traces in 2,216,734 schedules of all four series, with the changes above and the new arithmetic of counts: 304 schedules failed, where 1,808 of 2.08 million had. 206 concern counts, and 25 provisional packets.

| finding | schedules | root cause | change |
|---|---|---|---|
| "No replies were seen" | 29 | The stricter check of wildcards found these. A delivery at one backend stood for the origin at another, and any time between a group's first and last delivery stood for a packet. | Each origin needs a delivery at its own port, at a known time while it was open. |
| `no_loss` | 15 | Marks that only a stalled next hop dated made the period too short. A flow that ended in a pause let the idle window count as marking. Search packets, and the mean interval of another epoch, counted as marking time. Replies of a wildcard whose requests were unproven had no origin. | The premise takes the earliest possible start, leaves the idle time out, and estimates each epoch by itself. Unproven requests count as unwatched replies. |
| A stall that is not disclosed | 10 | **A bug in the agent:** a sampler that opened during a drain, after the last one had closed, started no timer, and no stall was ever noticed again. Stalls in an epoch that ended before its watermark are unknown. | The timer starts. The evidence has the longest gap between marks that no watermark covers. |
| A healthy link named | 1, in a local run | A standby stopped being a hint when it became an origin of replies, and its records were late. | An origin of replies that no packet was sent to is a standby. |
| `sample_incomplete`, `records_incomplete`, others | 19 | Mostly the checker; see below. | |

Wrong guess: two false `no_loss` lay just beyond the bound, so I raised the margin from 10 to 100. That cost 0.3 points of the conclusive share and fixed only one. Both were errors in the marking time
(n marks span n - 1 intervals), and the margin is 10 again.

A review found two of the new allowances wider than their reasons. The close time now moves to the deadline only if the evidence says so and the fault spans the deadline, and a pause needs packets strictly inside the gap.

| check | why the verdict was true |
|---|---|
| `sample_incomplete` is true of a gateway whose sampler never ran. | The flows that enter there are not in the sample, whatever the others marked. |
| A route that ended before the submission has no first hop, and a switch without an origin of replies is no first hop of theirs. | Their stalls do not concern the direction. |
| The counts are due after the first reading that was handed over, and with the late-arrival margin after a reroute or a long delay. | No collector can have them sooner. |
| The delivered marks are part of the flow. | The check took a flow whose one mark arrived to have lost 10 of 10. |
| A stopped agent answers no request, so it cannot name its neighbour until it is back. | The attachment check asked for the records of a hop that nobody could know of before it was paused. |

## The third campaign

11.6 million traces in 2,474,697 schedules: 382 failed. **308 of them were my own doing.** Taking the earliest possible start for every sample without its first hop's records made up pauses, and said
`sample_incomplete` of samples that had none. That doubt is now a premise of its own, `SampleDated`, whose reason is the missing records, and for which the tracer waits. 44 concern counts and 3 provisional packets.

| finding | root cause | change |
|---|---|---|
| `no_loss`, 4 | Counts that ran on after the period hid uncounted packets in it. A slow link delayed undated marks evenly. Replies to packets from before a migration had another tuple. | These are fixed. A fourth, 35 of 41 lost where the counts allowed 27, passes after later changes to the counts. |
| A pause that was none, 15 | Search packets inside the period were not counted as marking, or those before it lowered the mean interval. The first hop had no clock. | The window minus the time outside the period is a lower bound. A first hop that restarted, overflowed or does not answer is the cause. |
| `hop_not_armed` at a false standby, "no replies" with protocol 1 | The predecessor had restarted. The origin had no known time. | Both fixed |

| check | why the verdict was true |
|---|---|
| A stall, pause or migration of the first hop between two marks is a pause of marking. | Its packets wait, and do not count as entered. |
| Unverified packets on a named link count toward that site in the headline. | They are what the headline says: 28 packets, not 1. A headline that omits them is now rejected. |
| A stall inside a disclosed restart need not be disclosed too. | The verdict does not cover that time. |
| The reading after a sampler's end counts from its handover, but never from later than the start of a collector's fault. | A drain waits for delayed packets. The limit comes from a review. |
| A standing rule that was refused at any time of the trace excuses `hop_not_armed` in an outage. | No collector causes that. |

91,435 further schedules with `--situation any` had two false `no_loss`. Counts of 1 packet were called complete where about 7 had entered; they are now partial if they omit half of the estimate and more than 3.
And the time between two origins of replies counted as having no packets. No campaign has run since those two fixes.

One failure of attachment was not examined: a switch that was paused until 6 s before the period ended, with delayed records (`internal/lab/simulation/testdata/saved/attachment-after-long-pause.txt`).
