# Review of two replaced checks of the lab

The reviewer wrote neither check. Method: compare each with the one that it replaced, look for a history that breaks a promise and is accepted, and make it a test.

## The attachment gate (`checker/attachment.go`, `attempts.go`)

**Is it as strict as that of ae698d2?** Not literally: it rejects a subset, as [attachment.md](attachment.md) says. The question is whether a defect of the product can hide in
the difference. For the rule about attempts, none was found. For the rule about leases, one was, and it is fixed.

| part | finding |
|---|---|
| Openings between recorded attempts | Sound. Without a recorded attempt every instant is owed, so an idle collector is rejected. A request counts as asking for everything, so a wrong request is rejected too. |
| Blocked dials count as attempts, and are kept by switch, not by collector | Suspected: the dials of one collector that is cut off could excuse a second one that never asks. Wrong guess: a dial is recorded only under a partition from all collectors. |
| A blocked dial voids an earlier request | It excuses a collector that gives up a connection during a partition, but only if the opening also falls inside that dial's 5 s. Accepted. |
| `hasLeaseEnded` | **Too lenient.** A long outage around the deadline excused every record, also those that could have been fetched for the whole attachment period, long before it. With a verdict at 9 s, a period until 39 s and an outage from 45 to 92 s, 20 records that were never attached passed. Now the lease only lowers the due time to the deadline. The test is "beyond the lease, but after the period". 1,200 schedules of `--attachment-faults --situation collector_outage` and 1,500 of `--situation any` pass the stricter rule. |
| `isKnownOrigin` | Not in attachment.md. After a restore, a first hop that the verdict's own evidence omits is excused, so the product's output decides what is due. Narrow, and left. |
| 2.5 s and 100 ms | They are the product's retry intervals, not a promise of the manual. A product that polls more slowly fails, which errs on the strict side. |

## Flow counts under reordering (`vswitch/overtaking.go`, `checker/flow.go`)

The ledger counts a packet as *displaced* if it changes places with a marked one, and `missing_count` may include all of those. The reason is right: for a flow that
goes on, no counter can tell a packet that the last mark overtook from a lost one. `no_loss` and loss sites are judged without this allowance, so it excuses no false all-clear and no blame.

It is wider than its reason, in three ways:

1. Only packets that cross the **first or the last** anchor change a balance. The allowance takes those that cross any mark, of any trace of the flow, from 10 s before the submission until the
   verdict. On a link with 300 ms of jitter and 30 marks a second that is most packets, so `missing_count` is hardly checked there.
2. The path's allowance sums all hops, so one packet counts several times.
3. `unsampled_loss` passes as true for a flow that lost nothing. That is an untrue reason by the lab's own rule, and the report does not count how often it happens.

These were not changed. The audit covers them from outside: its allowance is the most packets that the delay faults hold at one time, and it accepts no `unsampled_loss` unless the guests lost 3 packets.
A narrower rule for the lab would keep the displaced packets by mark, and allow those of the first and the last mark of each run.

`countRerouted` allows every delivered packet once a flow has had two exit switches, so no `missing_count` of a hop or path is checked for such a flow. The audit has no such flow.
