# Counting a wildcard's deliveries

**Problem.** `no_loss` took the marks of a wildcard for a uniform sample, and only marked connections were counted. A steady connection can take every slot of the rate limit, and another trace every packet of a connection.
Independent tests got `no_loss` at 9 to 31% loss.

## Options

| option | result |
|---|---|
| A fairer sampler | Not built. [None within the rate limit is uniform](fair-sample.md), and the Linux agent's sampler does not see the times of packets. |
| Hop and link counters in every agent | Not built. They leave out other traces' marks, and a packet that takes an exit without a counter is missing from no section. |
| The selector's count in each mark's record | Not built. It is exact, but needs the selector at the last hop before the first mark arrives. |
| One counter at each port that delivers a mark, compared with the samplers' matches | Chosen. It reuses the requested counters, includes every trace's marks, and is the same in the Go agent, the stand-in offload and the Linux agent. |

The counter starts one round trip after the port's first mark, and is read when the samplers close. The two ends of the period are therefore estimated from its rate.
In the reproducers the deficit was 49 or 50 for 50 lost packets, and 199 or 200 for 200.

## What failed

| attempt | result |
|---|---|
| No tolerance for the estimated ends | 7 of 10 healthy traces with a cap of 20 gave `no_loss`. |
| 3 standard deviations of random arrivals | 6 untrue reasons in 2,000 schedules, most from a burst of 5 at one end. The tolerance is now at least 9 packets. |
| Adding the unattributed replies of a sampler that follows deliveries | They are counted from its opening, and the period begins at its first mark: deficits of 25% in healthy traces of 2 s. |
| One period across a restart of the last hop | 4 untrue reasons in 4,000 schedules. It now begins after the last undelivered mark. |

## Cost

`hoptrace-lab simulate --seed 1 --schedule-count 2000` has 6,135 answerable traces. 88.12% were conclusive with 0.4.0, and 88.08% with these counters, the rule for single packets and the other fixes of that day.
The forwarding rate was not measured. A packet that leaves for a port costs a further lookup only while its switch has a requested counter.

## Limits

- A deficit has no site. The trace neither lists fingerprints for it nor steers marks to it.
- A loss under the stated limit, or of up to 9 packets, passes.
- A sample that ends within 2 s of its first delivery, before a counter is read, still rests on its marks.
- An offload ignores the filter, so its flow counters are taken to cover the packets that pass it.
- Other flows can match a counter, so [the hop and link counters are checked too](bugs/nat-neighbor-hides-lost-bursts.md). A loss still passes if other flows deliver as many packets,
  and it lies in a hop without hop counters, precedes the counters, or is part of a far larger loss of those flows.
- A burst that passes before the counter starts is unverified, so a healthy flow of a few bursts can be inconclusive: 4 of 700 schedules of the situation `burst_loss` had such a trace.
