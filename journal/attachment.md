# Attachment of late records

## Problem

Ten million simulated traces left records unattached 3 times, after about fifteen earlier fixes of that gate ([simulation.md](simulation.md)).
Each fix was a special case: a 10 s stall rule, faster flushes, resends after so many fetches.

Wrong guess: that the shrunk case (seed 50125462) was one more race of releases. Its only fault delays the requests to one switch by 5.3 s,
permanently. The collector closed each connection after 5 s without an answer, so that switch could never answer. It is now
`round-trip-exceeds-link-timeout`. The seeds of the other two failures had not been recorded.

## Raising the rate

`--attachment-faults` runs a schedule with one flow to find the time of its verdict, and then adds long faults around that time and the end of the attachment
period. It failed 31 of 200,000 schedules from seed 1: once in 8,900 traces, about 380 times the default series' rate. The causes in the product:

| cause | schedules in `testdata` |
|---|---|
| A record made after the verdict waited for a flush of 60 s or 500 ms, and the hop was cut off meanwhile. | record-awaits-flush-before-pause, record-awaits-flush-when-requests-fail, record-made-just-before-hold |
| No hop was asked until every origin had closed. | fetch-waits-for-paused-origin |
| A drained hop was not asked again, so a lost batch went unnoticed; resends backed off to 4 s. | batch-lost-after-verdict, random-batch-loss-until-period-ends, resend-needs-many-attempts |
| After a partition, a backoff followed the dial's timeout, and the fetch waited for a status. | partition-ends-near-end-of-period, redial-backoff-near-end-of-period |

One mechanism decided both when a hop may stop logging and when its records are fetched. The first depends on other hops; the second must not.

## The invariant

For each hop, whatever the other hops, the origins and the store do:

1. Until the attachment period ends, its lease runs and every release is conditional. An agent with an unstored record declines, and sends it.
2. Until it has confirmed its release, it is repeatedly sent that release or a poll. A poll is one message that subscribes with a flush interval of
   10 ms and asks for every missing record again. It needs no earlier reply and no watermark.

The stall rule, the fetch at the quiet time and both cases for decided traces in `checkMissingRecords` are gone. Three more changes make the rules hold:

- The answer timeout of a link doubles from 5 s up to 20 s, and a request that a timeout lost is repeated at once.
- Leases are extended by 30 s at a time while the verdict is overdue. A long outage of the store had let them expire (store-outage-outlasts-lease).
- A failed connection voids a confirmed release, since a restart erases it. My first version lacked this: a driver finished the trace over
  records that a second driver had made the restarted hop log (restart-erases-release).

## Options

| option | result |
|---|---|
| Poll every hop at the verdict | Not built: three more messages for each hop of a healthy trace. Instead, a verdict that waited for every packet releases each current hop at once. A duplicate that is still in flight then makes no record. |
| Take "no unproven packet" as that condition | 0.97 more messages a trace than before with standing rules, and 10 more for a total loss on a link, whose first packets stay unverified. The condition is now the one that ends the trace. |
| Always release each hop when it is drained | Not built. It would pass the gate by making no records of packets that a paused hop forwards later. |
| A fixed poll interval of 1 s | Not built: 600 polls of each healthy hop behind one dead hop. The interval is an eighth of the time to the nearer end of the period, about 75 polls. The previous design sent a drained hop about 15. |
| Poll when the verdict's write starts | Not built. It gains one store round trip. |

## Results

`--attachment-faults --seed 1000000 --schedule-count 300000` has 412,879 traces. The design used other seeds, except for restart-erases-release.

| failed schedules | previous checker | revised checker (below) |
|---|---|---|
| before (b2916f0) | 32 | 18 |
| after (0d0ff6d) | 9 | 0 |

Two of the nine pass on b2916f0. For the right column, the failed seeds of the left were replayed. The revision was designed on those seeds, so new ones followed:
372,438 schedules from seed 5,000,000 on 9df542c had no unattached record and one untrue `records_incomplete` (seed 5112474), and 270,000 from seed 6,000,000 on e930086 had no failure.

Each change was removed alone, and the first 20 shrunk failures from seed 1 replayed under the previous checker. With all changes, 2 fail.

| removed | fail |
|---|---|
| the resend in each poll | 6, and 7 schedules in `testdata` |
| the flush interval of 10 ms (500 ms instead) | 4 |
| the immediate retry after a timeout | 4 |
| the doubling of the answer timeout | 2, and round-trip-exceeds-link-timeout |
| the records with a declined release | 2: it saves a round trip, and only a unit test needs it |
| the flush after a resend without a watermark | 2: it saves a poll in a stalled datapath, and only a unit test needs it |

The cost for each trace, in 250 full-size schedules (1,214 traces) without faults of tracers or nodes and without cancellations. The counts are deterministic.

| | messages to agents | messages from agents | store writes | records received |
|---|---|---|---|---|
| standing rules, before | 35.21 | 50.00 | 6.70 | 1,551 |
| standing rules, after | 35.03 | 49.87 | 6.70 | 1,558 |
| per-trace rules, before | 45.03 | 69.64 | 6.71 | 1,550 |
| per-trace rules, after | 43.63 | 68.25 | 6.71 | 1,557 |

A healthy trace finishes 0.8 s sooner. A hop whose records are merely slow sends them once more for each poll.

## The checker demanded the impossible

No periodic retry could pass the nine remaining failures, or seed 80115751 of the default series.

| the checker assumed | example seed | now |
|---|---|---|
| Held batches arrive although a permanent loss is active when the hold ends. | 1186186 | They are lost, and need a new request. |
| A request is sent at the instant at which a fault ends. The next fault began 0.5 to 0.75 s later. | 1046899, 1047628, 80115751 | The retry may come 2.5 s after a loss, and 5 s after a partition or a pause. |
| A verdict or a record takes no time to act on. A permanent fault began within 10 ms. | 1003867, 1084106 | It may take 50 ms. |
| Every hop is known at the verdict. | 1094074, 1231961 | One that the evidence does not name is known when a neighbor hands over records, and at most 5 s after one could have. |

The due time is unchanged, so a single fault that ends is judged as before. This is still a relaxation: it excuses 14 of the 32 failures of b2916f0, and the new
product had passed 7 of those 14 under the previous checker, in the ones that I traced by the phase of a retry. A first version with 5 s after a loss also excused an opening of 3.4 s, and was tightened.
An independent review accepted the first three rows and rejected my first version of the last: it took only the time at which the product had fetched the neighbor, so a
slower product was excused more.
The 11 schedules in `testdata` that fail on b2916f0 fail there under both checkers.

## Limits

A scratch generator with faults of collectors and of the store of up to 90 s shows two limits that remain, because rules must expire by themselves:

- If no collector runs for the deadline plus the attachment period, the leases end and the records are lost. The verdict can then say `hop_restarted`.
- The same holds for a hop that is cut off for that long while the store is down.

## The revised checker was withdrawn

It was not as strict as the one that it replaced: it also excused schedules that a retry could meet, such as the 7 above that the new product had passed. The previous checker is restored, and the
revision is [a patch](experiments/attachment-check-with-retries.patch). The figures under "previous checker" are therefore the current ones, and the series of ten million traces ran under the revision.
A schedule that only the revision accepted is `no-retry-fits-between-two-faults`. A replacement must excuse only what no collector can fetch, such as batches that a permanent loss takes.

## The replacement: excuse an opening only by the collector's own attempts

### Problem

The old check knows the faults and sends its request at the instant at which one ends. A collector with any finite rate of requests misses some opening,
so no collector could pass. The withdrawn revision excused every opening under 2.5 or 5 s, also for a collector that never asked. That is why it was weaker.

### Options

| option | result |
|---|---|
| A smaller fixed opening, such as 250 ms | Rejected without a run. It still excuses an idle collector, and a product that passes must poll each dead hop five times a second for ten minutes. |
| Excuse whatever was not handed over although the collector kept asking | Rejected: it excuses an agent that ignores a request, and a poll that asks for no resend (672 schedules below). |
| Take a closed connection as the end of its requests | Rejected: it excuses a collector that closes too early, which was round-trip-exceeds-link-timeout. |
| Replay the recorded attempts against the faults, and add the attempts that were owed | Chosen: `checker/attempts.go`. |

### The rule

The ledger now has the time of each request to a switch with faults, of each request or batch that a fault discarded, and of each dial that a fault made time out.
A record is due if the old conditions hold, unchanged, **and** one of these requests is answered before the attachment period ends or a restart destroys the record:

1. a request that the collector really sent after the verdict;
2. a request at any instant from 50 ms after the verdict until the collector's first attempt;
3. a request at any instant of a pause between attempts that is over 2.5 s, or over 100 ms after a dial that timed out. The time after the last attempt is such a pause.

Each such request gets the best of every draw that the ledger does not record: no reordering, no fault of a single collector, no need for a status or a watermark, and
whatever the request really asked for, it counts as asking for everything. It fails only if a total loss is active when it or its answer is released, if the ledger
shows a discard at that time, or if a later blocked dial shows that its connection had ended.

### Why it is as strict

The new check rejects a subset of what the old one rejects, so the question is what lies in the difference. Take a history that the old check rejects and the new one accepts.
The old check has an instant at which a request succeeds. By 2 and 3 that instant is not in any pause that is too long, so it lies between two recorded attempts at
most 2.5 s apart, inside a dial that was waiting, or in the first 50 ms. By 1, the faults took every attempt that was made, whatever it contained. So the collector asked at
once, kept asking, and could not have been answered. It follows that the check still rejects each of these, for an opening of any length:

- a collector that does not ask, asks late, backs off too far, stops asking, or finishes early (2 and 3);
- a request of the wrong kind, an agent that does not answer it, and an answer that is not stored (1);
- one fault that ends by the due time, because the next attempt then succeeds. Records that were handed over, stored twice or invented are judged by unchanged code.

With no attempt in the ledger, as in a history of an earlier release, every instant after the first 50 ms is owed.

Three things are excused that depend on no attempt. No collector can do any of them:

| excused | why it cannot be fetched | limit |
|---|---|---|
| A held batch that is released into a permanent loss | The injector discards it at the release. The old check did not model that. | A loss that ends is judged as before. |
| A hop that nothing has named yet | A collector cannot ask 40,600 switches. | The hop is due from the earliest answer of a neighbor under the same rule, which does not depend on how slow the collector was. One that the evidence names, or that was asked, is due at once. |
| The time in which no collector runs or no quorum exists, and records whose lease ended in it | The gate for leaked rules demands that leases end. | Only outages over 15 s, which the old schedules did not have. The lease must cover the deadline and the attachment period, and is owed a renewal if any time was left. |

### Measured

`experiments/compare-attachment-checks.py` puts one defect at a time into the tracer of ae698d2, and runs 100,000 schedules of `--attachment-faults` from seed 1,000,000 under both checks.

| defect | schedules that only the new check accepts | schedules that both reject |
|---|---|---|
| none | 5 | 0 |
| a poll asks for no resend | the same 5 | 672 |
| records are flushed after 500 ms | the same 5 | 3 |
| a backoff follows a timeout | 4 of the same 5 | 2 |
| the answer timeout is fixed | the same 5 | 1 |
| retries are 4 s apart | 4 of the same 5 | 0 |
| polls are 3 s apart | 4 of the same 5 | 1, the fifth |
| releases are unconditional | the same 5 | 1,135 |

The five are seeds 1003867, 1046899, 1047628, 1084106 and 1094074 of the table above. No failure that a defect added is excused.

Wrong guesses: the first version allowed 2.5 s after a timed-out dial too, and so excused seed 1069364 under the backoff defect; that row is from the final rule on the seeds that
failed before. It also took a hop for known if any collector had ever asked it, but that knowledge ends with a crash (seed 1231961).
