# Fair admission

## Problem

One token took all 20,000 trace slots with 30-minute traces, and every other caller was refused until they ended. The limit for each tenant did
not help: a caller can trace many tenants. A caller who is alone, such as a batch or the lab, must still get nearly all slots, and an acknowledged
trace cannot be evicted.

## Options

The figures are slots taken by callers who each take all that they can, one after another, under a limit of 20,000. Only the last option was built; the
others were computed.

| rule | first | second | third | callers until none is free |
|---|---|---|---|---|
| A fixed cap of a quarter | 5,000 | 5,000 | 5,000 | 4 |
| Limit divided by the active callers | 20,000 | 0 | 0 | 1: the first is alone when it asks |
| Dynamic threshold, own count < 19 x free, as in shared switch buffers | 19,000 | 950 | 48 | 4 |
| Free > sqrt(own count x limit) / 16 | 18,788 | 941 | 160 | 21 |

The linear threshold was the first idea. Its reserve shrinks twentyfold with each greedy caller. The square root keeps its useful property, that the
caller with fewer traces is admitted at a lower number of free slots, and leaves more for small callers. `TestCompetingSubmittersConvergeOnEqualShares`
shows a late caller reaching over 90% of an early one's share, although the early one asks first for every freed slot.

The same rule applies within a tenant's limit, because one token could otherwise lock the others out of one customer. The cost: one caller gets about 4,700
traces of one tenant, not 5,000.

The 256 submissions that may wait for the store had the same fault on a scale of milliseconds. Lowering one caller's share there would have cost
throughput, so a caller with fewer than 4 pending submissions may exceed the limit instead, by 32 for all of them.

Counts are by name, from the watch that each controller already has. They are not transactional, as before.

An exact limit across controllers (`TestControllersTogetherKeepTheAdmissionLimit`) was designed and not built. As a condition in the log of traces, it would make each creation depend on
every other trace: a controller that has loaded one damaged state would count differently, reject a trace that another has acknowledged, and drop it at its next checkpoint. As a comparison
in etcd, it would make the controllers' batches conflict when they are busiest. The excess is what the other controllers admit during one delay of the watch.

A third design keeps a count of creations for each controller in etcd, and makes each batch conditional on the others' counts being within its share of the free slots. It was not built either: one tenant near its
limit would fail the batches of all, unless there is a count for each tenant too.

## Details at 0.4.0

The manual has these in shorter form.

### Admission (api.md)

A trace is **interactive** unless its token has the class **batch** or its request has `is_batch`. Batch traces are refused first, and
yield in the store, at collectors and at agents; they never count against an interactive submission or start. A tenant is **heavy** if it has
over 1% of a controller's submissions in the last 5 to 10 s, and of the running traces.

| limit | default | flag |
|---|---|---|
| Running traces | 100,000; 90% of it for batch traces, and 70% for those of a heavy tenant | `--max-running-traces` |
| Running traces of one tenant | 5,000; 90% of it for batch traces | `--max-running-traces-per-tenant` |
| Traces that wait at the collectors, for batch traces and for a caller with a fifth of the running limit | For a heavy tenant, half as many as run; for others, an expected wait of 25 s, or a past one of a minute, at every collector | |
| Submissions that wait for the store on one controller | For a heavy tenant 1,024, and down to 128 while they take more than 250 ms; for its batch traces down to 8, from 150 ms. For others twice the former, or 8,192 for 4 s. An interactive caller with fewer than 32 is refused only at 9,216 | |
| Reads of one caller that run at once on one controller | 48; more wait behind them, within their 5 s | |
| `WatchTrace` streams of one caller on one controller | 1,000; 100 for one trace | |
| `WatchTrace` streams of all callers on one controller | 3,000. A caller must leave as many free as it has | |
| Waiting `GetTrace` calls of one caller on one controller | The limit of running traces plus 100; 100 for one trace | |
| Waiting `GetTrace` calls of all callers on one controller | Three times that, shared in the same way | |
| Store size, plus 16 KiB for each running trace | 85% of the quota; 83% for batch traces | |
| Free space on the disks of half of the controllers | 1 GiB | `--min-free-bytes` |

Both limits of running traces are shared fairly. A caller who has `n` traces under a limit `L` must leave `sqrt(n * L) / 16` slots free. One caller alone
can use 94%, a caller without traces is admitted while any slot is free, and callers who compete converge on equal shares as traces end. The streams
of one trace share one read of the store and one poll of its collector.

`Retry-After` grows, up to 60 s, so that one caller's refused submissions return no faster than the controller accepts traces, or 100 a second.
A refusal always comes before the acknowledgement, and never waits for a slot. Within 3 s of one, a client should not repeat
slow calls on other controllers: the command line then waits 3.5 s for an answer instead of 0.7 s. The counts can be exceeded by the traces that other controllers are
committing at the same moment. Finished traces are kept for `--retention` (30 days), whatever the load.
