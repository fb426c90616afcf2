# The independent check after the rebuild

## Problem

The verdict core, the agent, the commit service and the archive had been rebuilt, and `audit/` still judged `no_loss` only by marked packets. The lab's checker
knows the whole flow, but it shares its ledger, its authors and its blind spots with the product's tests.

## Where the truth comes from

| option | result |
|---|---|
| The guests' totals in `hoptrace-lab status` | Rejected: one sum for the fleet says nothing about one flow in one period. |
| The tunnel capture | Rejected: it misses loss in the first hop and after the last link. |
| The lab's ledger | Rejected: not independent. |
| Captures of what each guest sends and receives | Chosen. A packet is identified by its flow number and stamp, which survive NAT. That also gives each marked packet's true fate. |

The new `traffic` runs combine faults that the scenarios have only singly, with caps from 2. Nearly every finding came from such a combination.

## Findings

| finding | seen | cause | fix |
|---|---|---|---|
| A link that loses nothing is blamed, if it strips some marks and also duplicates, or the trace is a wildcard | 40 of 2,719 traces; 7 of 8 and 12 of 12 in scenarios | Marks that no counter covered counted as lost once any mark had crossed | The link's pooled counts must agree with loss. Then 3 of 2,634 |
| The same with jitter, or with 4 or 5 marks | Those 3 | A deficit that overtaking explains; too few marks to show that connections have one packet | Neither names the link. Then 1 of 1,359 |
| `no_loss` with complete counts while duplicates hid 4% loss | Guests lost 5 of 60 | Only the path's balance was read | A surplus beside a deficit makes it partial |
| `no_loss` with complete counts of a sixth of the flow, and no word of three restarts | 1 of 1,604 | A collector has no fact about epochs that it never saw | The gaps between ended epochs are interruptions |
| Complete counts of 1 packet for a period of 12 s | Guests lost 3 of 75 | The period starts at the submission if the first hop's clock is unknown | Such counts are partial |
| `CreateTrace` gave 500, and unrelated traces ended after 3 to 14 s as `deadline_reached` | One batch, during a pause of the leader | A creation that timed out was sent again in one batch with an update of its trace, and etcd refused the duplicate key | A write has several conflict keys. The test fails without it |
| Lists and incidents omitted an unreachable switch that led the headline | 112 packets of one row | Only a direction's cause was indexed | Its unproven groups are too |
| `no_loss` for a period that the sample did not cover; replies of a wildcard with complete counts | | | Fixed by other changes before they were traced |

The first fix, with its second step, costs 3 of 36 traces of a truly lossy link under a wildcard, which become `mark_unverified`. In the simulation the conclusive share
fell by 0.09 points with its first step (1,500 schedules), and by 0.2 with the second fix (600).

Wrong guesses: that the packets between anchors suffice to judge a link (a small sample of 40 connections has almost none, so the readings after the last anchor count too), and that
`no_loss` with a count of 1 came from a missing reading (it was the period). Refusing every uncounted mark was rejected: a flow of one-packet connections, such as DNS, would never name a lossy link.

## Left as it is

- A link that strips some marks **and** reorders is still blamed in a small sample, if an overtaken packet takes the place of the stripped one. So is one that strips marks of one-packet connections.
- `unsampled_loss` for a flow that only reorders: 2 of 1,359 traces.
- One verdict in 2,130 (`per-trace`, seed 85601) counts six forward packets as replies. After all switches restarted, the trace gained a second reply origin at the forward first hop. IDs 20 to 37 seem to have moved from the forward origin to the reply origin, so a delivered reply may have been taken for a request. Not fixed.
- Under a wildcard, "no replies were seen" means none on the connections that were marked. With a cap of 4 and 40 connections, 474 replies flowed.
- Reply origins of a wildcard hold IDs that they do not use: the forward direction got 32 of a cap of 150.
- On a starved machine: one `mark_lost` for a link into a socket that overflowed; one `no_loss` with `path_unobservable`; one trace whose evidence was absent from its record; verdicts up to 8 s after the deadline without a fault of the cluster. None was traced.

## Checks that were replaced

| check | why | as strict because |
|---|---|---|
| `link_counters` | Evidence 3 has no readings | It needs `nothing_arrived`, and `guest_fates` tests each lost packet against the guests |
| `outcomes`, `inconclusive_reasons` | Sites under a tenth of an unproven group are inconclusive | Both directions of the rule are checked |
| The early end in `outcomes` | There are new rules | `early_ends` checks each. It accepts a loss that lasted until the window or cap ended |
| `sample_size` | Unused grants are returned, and replies stop with the forward sample | The forward direction still needs its window, the cap, or a third of it. This is weaker: the old rule saw the grants that went unused |
| `conclusiveness` | Three reasons are new | Each is excused only with its true cause |
| `deadlines` | A run pauses all collectors for 25 s | The same 15 s, from the end of that outage |
| `incidents`, lists, admission, maxima | Documented changes | Exact values from the manual |
| `peak` | Early ends left 3,645 traces running | 130 a second instead of 80 |

Three allowances were added to the new checks after their first run: overtaken packets in counts, stalls and unreachable switches while the machine starved the switches, and 1 s in a sample's period. The
`traffic` runs also went from 2 to 6 switch processes. Each allowance has a test that it rejects what lies beyond it, except the one for unreachable switches.

The machine ran at a load average of 100 to 230 on 32 cores for most runs. Switches then stood still for seconds and overflowed their sockets, which fails `unmarked_packets` and `named_sites`, although the guests confirm those losses.

The trace that counted forward packets as replies had gained an origin of replies at its own first hop. The inferred cause is a driver with an older state, which took a reply with a regranted ID for a forward packet.
Such an origin is now refused. The case was not reproduced, so that guard has no test.

## The second pass, on idle machines

Each run had a VM of its own, and of those examined only one starved its switches, for 1 s. The five failed seeds ran again beside new ones, after the checks were [made strict again](checker-review.md).

| finding | first 14 runs | cause | next 21 runs |
|---|---|---|---|
| A link that strips some marks and delays some packets is named | 5 of 5,590 `traffic` traces | One straggler made the counts show loss, which then verified up to 6 vanished marks | 0 of 8,444 |
| `no_loss` with complete counts, and the guests lost 17 of 432 | 1 | Duplicates on one link balanced a later hop's loss; the inner balances were partial, and the path's was not | 0 |
| `unsampled_loss` for a flow that only reorders | 2 | Overtaken packets counted as lost before they could be late | 0 |
| "No replies were seen" under a wildcard | At least 6 | Only the marked connections were watched | 0 |
| `no_loss` on a small part of the cap | 24 of 723 in the worst run | Behind a source NAT each connection's reply origin got a full share of IDs and left it unused. After a restart, the new epoch got the high IDs before the low ones returned | 19 in all. Replies also take the forward direction's IDs |
| Complete counts with 205 of 320 packets | 0 | The first hop restarted after its last mark, and the final watermark of its next epoch stood for the missing last reading | 2. Fixed, with a test |
| A trace rule is left 20 s after the last trace | 2 rules in `tickets` | Not traced. Probably a hop that a killed collector armed; the lease ends it | 1 |
| Inconclusive without a fault of the tracer | 0 | The stricter premises: rare loss that may be late, a pause on a reordering link, unverified marks | 9 in 6 runs |
| One packet is missing on the link after a hop that delays packets | 1 | Inferred: the lab forwards a delayed packet from a timer, and so swaps it with a marked one between the hook and the socket. The check was left as it is | 2 |

Wrong guess: the small samples of the `restarts` runs were taken for an effect of restarts. Most had none.

The last 24 runs, on 80a2679, are in docs/promises.md. They had no wrong site and no false `no_loss`, and two new findings that were not traced:

- `late-records`, seed 93016: one hop's first 40 records were attached and its other 38 were not. Records were held until 12.5 s, a collector was killed at 10.5 s, 12 random switches
  were held again from 19.6 s, and the period ended at 21.5 s. The other six hops are complete. A draw from the tail of the baseline record delay would explain it, and so would a missed poll.
- `ahead`, seed 93005: a period ends at 10.2 s, and marks went on until 11.2 s. The first hop was cut off from a collector, and a collector's wall clock had stepped.
