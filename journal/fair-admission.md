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
