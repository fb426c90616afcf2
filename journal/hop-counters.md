# Hop counters for wildcards

**Problem.** `--wait-for-loss` gave `no_loss` in 24 of 35 traces for DNS queries from 500 source ports, of which the client's host dropped 1%. Flow counters start at a
connection's first mark, so 50 marks covered under a tenth of the packets. Requested counters covered links and one kind of hop, but no port.

## Options

| option | result |
|---|---|
| Selector counters at the ports, compared by sums as on links | Rejected. Behind a NAT or a load balancer the selector at the exit includes other flows, which hide the loss in just the hops that drop short connections most. ECMP leaves by exits without counters. |
| Flow counters keyed by the selector, so that marks anchor them | Exact on links too, but it changes the counters of three agents, and reordering between connections becomes noise. Not built. |
| The `Visit` carries the match to the leave | Chosen. One watermark reads the arrivals before its drain and the leaves after it, so the difference is a lower bound on the loss, with no clock and no estimate. |
| Only fail closed | Kept for switches without hop counters. |

A `Visit` has one pointer, so of two overlapping selectors only one counts. The other reports `skipped_count` and fails closed.

## The rule for partial counts

A verdict with partial counts is wrong if a uniform sample would have shown the loss. A default trace is such a sample. One that waits for loss spends a sixth of the cap on each
direction, and one under a mark a second can miss a whole outage, so these two need counters in every hop, or flow counts that exclude what the whole cap would show.

## What failed

- *Withholding every wildcard for loss behind a source NAT.* `marking/shared-nat-counts-other-vms-packets` has another VM's loss there, and rightly expects `no_loss`. Only sparse marks use those counters.
- *The full rate while packets take links without counters.* It found the second of two backends with 120 marks, used up the cap, and made a healthy trace `sample_incomplete`. Four times the waiting rate finds 20 backends.
- *The old test for a lasting deficit on a link* took the least lower bound of all later readings. The first hop of replies is read every second and its receiver every 5 s, so one loose pair
  erased a deficit of 18 of 531 packets. A loose pair now neither confirms nor refutes.
- *Ignoring readings after the sampler of the first mark had closed.* Backends close one by one, so the last of them counts.

A link still needs a deficit of about 10 packets, because its two readings are not simultaneous.

## Results

The scenario of the problem, on real processes, one run: 9 of 10 traces name the host, and the other is `unsampled_loss` there.

Simulated, from seed 81000000, before and after this change. The outcomes change too, because counters now show losses that a sample missed.

| `--situation` | schedules | conclusive of the answerable | `no_loss` verdicts |
|---|---|---|---|
| `any` | 4,000 | 80.06%, 80.21% | 7,233, 7,229 |
| `wait_for_loss` | 2,000 | 82.10%, 81.63% | 4,109, 4,044 |
| `rare_loss` | 2,000 | 84.96%, 84.93% | 4,065, 4,037 |
| `burst_loss` | 2,000 | 84.70%, 84.75% | 3,906, 3,881 |

So failing closed costs about half a point of the traces that wait for loss. That run also had 8 untrue reasons, all with a cap of 1, whose sampler closed before any
counter had started. The rule now applies only if at least 3 packets were unmarked. On Linux hosts, which have no hop counters, it costs every healthy flow of many short connections that waits for loss.
