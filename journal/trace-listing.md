# Listing traces

## Problem

`get` and `list` must stay under 50 ms with a million verdicts. etcd counts every key of a range even with a limit
(`treeIndex.Revisions` with `withTotalCount`), and holds the index's read lock meanwhile, which stalls writes.

## The first design: index keys

Keys end with the complement of the tag, so the newest trace sorts first, and each filter has an index of empty values. A scan
reads windows of tags that start at 4,096 wide and widen fourfold while they are sparse. The store remembers the tag range of
each lifetime, so that a scan steps over the gap that a restore leaves. Several filters are intersected on keys alone, and a
sparse index lets the scan skip ahead in a dense one.

## Measurements

`BenchmarkStoredVerdicts`: a million verdicts with 1,200 bytes of incompressible evidence each take 2.8 GB of database and 1.7 GB
of heap in each member, mostly the index of about 7.5 keys a trace. Medians for a page of 50:

| query | one window for all indexes | a window for each index |
|---|---|---|
| no filter | 6.2 ms | 3.1 ms |
| a tenant with a third of the traces, and an outcome | 3.7 ms | 5.7 ms |
| a small tenant and an outcome | 100 calls did not end in 2 minutes | 10.5 ms |
| one VM and the only submitter | not reached | 3.4 ms |
| a busy switch and `no_loss`, which share no trace | not reached | 878 ms |

The first version shared one window. The sparse index widened it, and etcd then counted the dense index over all of it in every
step. The differences in the first two rows are within the noise of the shared machine.

The last row misses the target. Two dense indexes without a common trace must be read to the end; a call stops after 256 steps
and returns a short page. Composite indexes would fix single pairs at the price of more keys for every trace.

## An index in memory

Every controller now keeps 80 bytes of hashes for each trace, loads them at its start and follows them by a watch. A list makes a
linearizable read, waits until the watch has reached that revision, scans the index, and reads only the traces of its page. The
five index keys are gone, which also takes a third off the puts of a trace; see [controller-cpu.md](controller-cpu.md).

| index | a list that nothing matches, median | slowest list of the benchmark |
|---|---|---|
| Keys in etcd | 878 ms | 1.9 s |
| A B-tree of rows | 36 to 40 ms | 56 ms |
| Blocks of rows, read in place | 22 ms in `BenchmarkIndexScan`, against 22 to 26 for the tree | |
| Blocks with an 8-byte signature for each row | 4 to 5 ms | 12 ms |

I blamed the tree's copy of each row for its callback, but reading in place gained nothing: the scan is bound by memory, so it had
to read less. If every trace names two switches, the signature's Bloom filter lets more rows through, and a scan takes 10 ms.

A million verdicts take 2.4 GiB of database and 1.2 GiB of heap. The price is the load at the start, 7 to 8 s, during which that
controller answers no list, and that one filter which few traces match now takes 3 to 5 ms where a key took less.

## Incidents

Each verdict with a loss writes one small value under its time. A controller decodes each minute once, and reuses it while etcd
counts the same number of keys in it. Over 500,000 losses a call takes 0.37 s, and the first took 35 s, which is longer than the
API's timeout of 30 s; a retry continues with the minutes that are cached. The benchmark puts 110,000 losses into a minute, about
17 times the reference load, and paging through one minute is quadratic because of the counting above. A minute is now read in
parts; see [design-review.md](design-review.md).

## Details at 0.4.0

The manual has these in shorter form.

### Finding traces (cli.md)

`--limit 0` lists all. A time is an age (`90m`, `7d`, `2 weeks ago`), a Unix time, or a date, a time of day or both: `2027-01-31`, `31 Jan`,
`Jan 31 14:05`, `31.01.2027`, `1/31/2027`, `yesterday 2pm`, `last Monday`. It is in UTC unless it has an offset. `1/2/2027`, `3M` and `10:00-12:00` are refused as ambiguous.
In `--since`, a date without a year or a time without a date is its latest occurrence; in `--until`, it is the nearest such date, or today's time. If both lack the same part, `--until` is its first occurrence after `--since`. A notice gives the resulting range.

`incidents` prints 20 rows, or up to 1,000 with `--limit`, and says when it has left some out. A row states only what all its traces share, so it names a queue or an MTU only if they agree.
