# The archive's index

## The problem

Lists with any filters at p99 under 50 ms, and incidents over any period under 1 s, with 20 million skewed traces and memory that does not grow. The index in
memory (trace-listing.md) grew with the traces. A prototype with one Pebble key for each trace and filter took 22 ms for one filter and 98 ms for two.

The first design, on Pebble, is described first. It missed the targets, and [runs](#runs-replace-pebble) replaced it. Its code is `internal/storage/archive/index` at 1597899.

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

With Pebble, p99 at 20 million traces was up to 83 ms for a get, 333 ms for a list and 987 ms for incidents. The index of 20 million traces takes 4.2 GB and 11 minutes to build beside the writer. Most reads miss the p99 target while 5,000 traces a second arrive in the same process;
incidents just meet theirs. The first measurement, with a p99 of 1 s for a get, was the benchmark's fault: its load read each trace before deciding it, which a controller does not, and filled the 64 slots for reads.
A creation costs the controller 190 µs of CPU at this size, against 100 µs with an empty index; the lookup of its idempotency key probably misses the 24 MiB cache.

## Runs replace Pebble

### The roofline

| work | least cost at 20 million traces | with Pebble |
|---|---|---|
| A get | Two small reads of the index and one block of 32 KiB: 0.1 ms | 2 to 5 ms, and etcd's stalls, because it made a quorum round first |
| A dense filter | One bit a trace, 2.5 MB: 1 ms to read and verify | 16 MB in 26,000 values, because tags are sparse |
| A page of 50 | 50 blocks: 3 ms of CPU | The same |
| Indexing a trace | 200 bytes, written about 8 times: 10 µs | 162 µs: 67 in the indexer, 95 in flushes and compactions |
| An absent idempotency key | One filter probe for each file: 2 µs each | 265 µs |

The Pebble costs are from one profile of 2.1 million traces on a machine with a load of 50 to 75, which about doubles them. On that machine runs cost 22 µs in the indexer, small merges included.
Pebble's cost is that of a dozen random keys for each trace, each compared, copied and compressed at every level. No option changes that.

### Options

| option | outcome |
|---|---|
| Pebble, with postings numbered by position | Not built. It cures the dense filters, and leaves 7 of 10 keys a trace |
| Runs in order of position, merged by concatenation | Not built. With traces that run for 10 minutes at 5,000/s, a deep page would examine 3 million rows whose bounds overlap it |
| Runs with postings of tags, as varint deltas | Not built. A dense filter is 8 million entries to decode, about 25 ms |
| Runs in order of tag, renumbered by each merge (chosen) | The map from old to new numbers has a piece only where runs overlap, so it does not grow with the run |
| Runs that are never merged | Rejected: every creation would probe 8,700 files at 30 days of the required load |
| `mmap` | Rejected: mapped pages count as the process's memory, and an I/O error is a signal |
| Summaries of the traces in etcd, decoded only for a list | Rejected: lists are rare, so each would decode 25,000 traces, about 0.4 s. They are decoded once, without paths, and the indexer reuses them |
| Zstandard's fastest level for segments (chosen) | On 527 traces of `peak`: 1,734 B and 104 µs against 1,671 B and 172 µs, on the busy machine. Blocks of 16 KiB are 4% larger |

No library was found that fits: a search engine's segments lack the order by tag and the counts, and an embedded store is what was replaced. The index is about 2,050 lines, against 1,470 around Pebble, and Pebble and
18 indirect modules are gone. The test that compares every read with a scan stayed, and found the one wrong guess: `vm/nic` had relied on the stored summary, which runs do not have. Postings are of hashes, so a
list checks each trace that it reads from a segment against the query again.

### Measurements

docs/archive.md has 20 million traces. These are p99 in ms at 2 million, for three alternating runs on 8 cores of an otherwise idle machine, where another 8 ran the large benchmark. The second build also has
the log of batches, which removed etcd's compaction stalls; **the two gains were not measured apart**.

| read | Pebble | runs |
|---|---|---|
| By ID | 34, 43, 55 | 0.7, 0.5, 0.8 |
| One to five random filters of one trace | 100, 69, 90 | 15, 13, 16 |
| Four dense filters | 40, 125, 47 | 11, 11, 14 |
| Incidents of a random period | 230, 285, 466 | 50, 41, 72 |
| Incidents of one tenant | 218, 197, 248 | 7, 12, 9 |
| Cores of the whole process | 3.6, 3.7, 4.1 | 1.2, 1.1, 1.2 |

The random filters and the 2% of late traces were added to the benchmark after the design, and nothing was tuned to them. The slowest single list at 20 million took 67 ms.

What is left of the archive's 0.29 ms a trace on three controllers: summaries 0.08, indexing 0.07, writing and sending segments 0.06, compression 0.04. Evidence is decompressed from etcd and compressed again; storing its
frames as they are would save most of the compression, for an estimated 14% more disk. A whole retention of the required load is 570 million traces, 28 times what was measured: incidents over all of it would take seconds.

## Details at 0.4.0

The manual has these in shorter form.

### Performance (archive.md)

This reads 20 million skewed traces while 5,000 a second are submitted and archived. One process is the controller, its etcd and the load, on 8 cores of an AMD EPYC VM with the files in its page cache;
calls bypass HTTP. The ranges are over six runs with fresh seeds: three with traces of 29 days, and three with `-archived-period 4000s`.

| read | p50, ms | p99, ms | target for p99 |
|---|---|---|---|
| By ID, with evidence | 0.2 to 0.4 | 1.2 to 4.4 | 50 |
| By idempotency key | 0.2 | 0.7 to 1.6 | 50 |
| List of 50 without a filter, or a deep page | 0.4 to 2.8 | 2.5 to 9.3 | 50 |
| By `vm`, `tenant`, `note`, or `since` and `until` | 4.8 to 9.6 | 9.9 to 21 | 50 |
| By one to five random filters | 4.1 to 6.7 | 18 to 26 | 50 |
| By four dense filters that no trace matches together | 12 to 15 | 19 to 28 | 50 |
| Incidents of a random period, with millions of distinct sites | 112 to 170 | 206 to 269 | 1,000 |
| Incidents of the whole archive (the second slowest of 7) | 214 to 276 | 220 to 286 | 1,000 |

| | |
|---|---|
| Traces that wait for a segment | Under a second's worth at the end of those runs, and of one of 4 minutes with a million archived |
| Restart of the archive | 0.1 to 0.3 s with 20 million traces, and 0.1 to 0.2 s with 2 million |
| Rebuild of an index of 20 million traces | 6 minutes, beside the writer of their segments |
| CPU of three controllers for the archive, at 310 traces/s of 20 packets over six hops | 0.29 ms a trace, without garbage collection |
| Their memory in all, in that run of 90 s | 602 MiB, of which the archive's live heap is 10 |
| `hoptrace-lab run retention` and `retention-bucket` | 36,000 traces each, all gates zero |
| 37 power losses in 190 s, 14 of them of all controllers, on separate VMs with 1,000 IOPS | 21,000 traces, all gates zero |

Reads from a bucket add its round trips, of which a list makes 16 at a time, and returns a short page after about 2.5 s. Reads from a bucket or a cold disk, and larger archives, have not been measured. The time for incidents
grows with the losses in the period, and that for dense filters with the archive.

### Listing (api.md)

`page_size` is 50 by default and 1,000 at most. A page may be short or empty before the last: continue until `next_page_token` is empty.
Traces that different controllers accepted within a second of each other may be listed in either order. A trace that has no intact copy is left out, and
`omitted_trace_count` of the page, or of the incidents, is then an upper bound on their number. For a token that is limited to tenants, it is then always 4,294,967,295.
