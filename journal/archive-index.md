# The archive's index

## The problem

Lists with any filters at p99 under 50 ms, and incidents over any period under 1 s, with 20 million skewed traces and memory that does not grow. The index in
memory (trace-listing.md) grew with the traces. A prototype with one Pebble key for each trace and filter took 22 ms for one filter and 98 ms for two.

## Lists

| option | result |
|---|---|
| Composite keys for pairs | Not built: nine filters have too many pairs |
| A budget for each page | Not built: it bounds a call, and leaves the user paging through empty pages |
| Postings for each filter value and 65,536 tags, as offsets or a bitmap, joined by Pebble's merge operator | Chosen. Tags are the order of a list, so paging needs nothing more |
| Chunks of 4,096 tags | Rejected by arithmetic: a controller takes 256 tags a second however idle, so 30 days have 500,000 such chunks |
| Partitions by time, dropped whole | Rejected: each idempotency key would be looked up in all of them |
| Bloom filters | Rejected by arithmetic: 125 MB for this size, and a miss in the cache reads a whole table's filter |

One function, `Query.Matches`, decides for traces in etcd and in the index. Postings only propose candidates, so a hash collision costs time and nothing else.

The wrong guess was that postings would be dense. 20 million traces in 29 days use 1.7 billion tags, so there are 26,000 chunks, and the postings of `no_loss` are 16 MB of offsets
instead of 2.5 MB of bitmaps. Two dense filters without a common trace read all of that: 166 and 302 ms at the median, with a backlog in etcd that a list also scanned. Stepping instead of seeking, and testing
for overlap before building a bitmap, were added; their gain was not measured apart, because the backlog differed between the runs. A term for switch and outcome together is the next thing to try.

## Incidents

A count of distinct tenants cannot be summed, and there can be millions of distinct sites, because a rule of one VM is one. So there are two phases. Counts for each bucket and shard, 16 bytes a site, rank
the incidents with a 64th of the sites in memory at a time. Only for those that are returned are the tallies read, which have the tenants. Buckets of three sizes cover any period with about 100 of them, and
single losses are read for the first minute, so that following a key lists exactly what was counted. A caller who is limited to tenants reads those tenants' single losses.

An unreachable switch first counted only as the cause of an inconclusive direction. The independent audit found a verdict with one proven loss whose headline led with a dead router, and which that router's incident
lacked. Unproven groups now count whatever the outcome.

## Measurements

docs/archive.md has the table. The index of 20 million traces takes 4.2 GB and 11 minutes to build beside the writer. Most reads miss the p99 target while 5,000 traces a second arrive in the same process;
incidents just meet theirs. The first measurement, with a p99 of 1 s for a get, was the benchmark's fault: its load read each trace before deciding it, which a controller does not, and filled the 64 slots for reads.
A creation costs the controller 190 µs of CPU at this size, against 100 µs with an empty index; the lookup of its idempotency key probably misses the 24 MiB cache.
