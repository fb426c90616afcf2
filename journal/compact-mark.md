# The compact mark: claims and a join

## Problem

Plain VXLAN has no field for the 16-byte mark, and a full-size packet has no space for it. With real guests and default settings, 0 of 20 traces on VXLAN and 0 of 8
on OVN got the right answer. The outer TTL can carry one bit at no cost, and the fingerprint identifies a packet on a link. What was open is how a receiver learns the trace.

## Options

| | a binding for each packet | **a claim for each flow** |
|---|---|---|
| The collector sends | Each leave's fingerprint, packet ID and time window, to the receiver | The sender and the flow, once |
| Needs from the sender | Its records, continuously | One status |
| Messages, 5 links and 10 s | 400 or more at 4 rounds a second (calculated) | 97 for a trace of 30 s (measured on virtual time) |
| A hop's statuses | Lag by a record delay for each earlier hop | Are prompt after the claim |
| Another trace of the flow | Is never bound | Is logged too, and left out by the join |

Bindings were not built. The tracer steers by prompt statuses: a link counts as silent after 0.3 s, and a gap in the deliveries after 0.4 s. With bindings both would fire on
healthy paths, or the rounds would have to be so frequent that they cost more than the rest of the trace. A claim costs one round trip for each hop, as the discovery of the path already did.

## What makes it sound

- **A replayed record is older than the hop's watermark.** An arrive without its leave would prove a silent drop. The log never holds both: whichever comes second waits (`contradicts`).
- **Silence counts only under a claim** that was complete before the packet left, with a watermark after the claim's replay (`FlowClaimed`). The standbys need one too.
- **An older collector must fail closed.** A compact leave also has `mark_missing`, and a visit number is no valid packet ID.
- **Equal packets of two traces** are a minute apart at each sender. 15 s would have left arrivals unjoined after any stall of 4 s, because the wait in a queue is known only to a power of two.

## What failed

| guess | how it showed | fix |
|---|---|---|
| A sender can refuse every repeated fingerprint | With 2% retransmissions, `offload` in `default-overlays` was 84.6% conclusive (220 traces), and the other three groups 100%. A stream with a constant payload would get one mark a minute. | One trace may repeat a key. The collector matches equal marks in order, and calls none lost while a later one may be under way. |
| A false mark is harmless if it joins nothing | Receive counters left it out, so the counts missed packets on a healthy link | An unclaimed visit counts as unmarked, and unjoined ones are taken off a located count |
| A replayed delivery may have missed its replies | Every healthy one-way flow was `sample_incomplete` with default settings | A held visit keeps its connection, which sees the replies |
| A release can wait for the last record | Another trace's marks added a record before each release, for the whole attachment period | A declined release ends the claims |
| Deliveries can be compared with the marks of the previous poll | The slack grew with the interval, and 14% loss gave no sign before the end: 36.7 s | Ask the first hop, then the last; two deficits in a row are a sign: 15.4 s |
| A reply is followed once its request is claimed | The reply to a single query left before the claim: inconclusive in every run | A sampler that waits for that very tuple watches the connection from the delivery |
| A visit joins only its sender's leave | A restart of a middle hop left the next hop's visits unjoined: `no_loss` in 0 of 8 runs, against 8 on Geneve | After a restart, a packet that has no equal joins the leave of the hop before: 6 of 8 |
| The nearest leave in time gives a visit its hop index | A packet in a routing loop passes a link again within the clocks' uncertainty. A healthy link was named in 8 of 8 runs. | Equal marks are matched across hop indexes, and by position if the times would make an arrival follow its own leave |
| A further arrival should wait until its sender's records are complete | 7 of 3,000 schedules failed instead of 2, one with a healthy link. The wrong link that it was to fix came from a summary that sorted the records before it matched them. | Not kept; the matching comes first again |

A false mark on a packet that equals a marked one cannot be told from it at the receiver. Only a query of the sender's ring for every delivered mark could, so it is an assumption.

## Standbys

A standby used to count only from the first sign of loss. That sign comes later behind the compact mark, and a 2% loss in a sample of 60 already missed it. The standbys of groups of up to 4 now keep
fingerprints from the first departure. In 3,000 schedules of `address_takeover` the conclusive share rose from 87.66% to 87.84%, and at full size (300) from 95.78% to 96.04%.
