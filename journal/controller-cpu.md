# The controllers' CPU time

## Problem

At only 66 traces a second, three controllers used 2.45 cores. Their profiles were flat: system calls and wake-ups for each Raft
proposal, quorum read and watch message, not work for each byte. The group commit sent a batch whenever none was in flight. With
a commit of 2 ms, nearly every write was a proposal of its own.

## Changes

The reference load at scale 0.3 with arming ahead, three controllers and three collectors, one run each, on a machine that other
work kept at a load average of 20 to 65 on 32 cores. Each row adds to the one above. The first row had 70 s of arrivals and the others 52 s.

| change | controllers | proposals/s | acknowledgement p99 | excess p99 |
|---|---|---|---|---|
| None | 2.45 cores | | 39 ms | 0.14 s |
| One batch each 40 ms; writes after a verdict wait up to 200 ms for one; no first read for a long poll | 1.40 | | 43 ms | 0.11 s |
| Local reads of the inventory and after a verdict event; fewer probes | 1.24 | 154 | 43 ms | 0.11 s |
| Creations each 50 ms, collectors' updates each 100 ms | 1.06 | 103 | 61 ms | 0.23 s |

The same fleet at 220 traces a second, with a cap of 60:

| creations, updates | controllers | proposals/s | acknowledgement p99 | excess p99 |
|---|---|---|---|---|
| 40 ms, 40 ms | 1.76 cores | 166 | 52 ms | 0.28 s |
| 50 ms, 100 ms | 1.37 | 106 | 87 ms | 2.19 s; the lab's switches fell 2.8 s behind |
| 40 ms, 100 ms (chosen) | 1.88 | 121 | 49 ms | 0.20 s |

The cores in this table are not comparable: the collectors, whose work is nearly the same in each, used 3.26, 2.66 and 3.51, so the
machine's load moved the figures more than the setting did. The proposal counts are reliable. The comparison needs repeating on a
quiet machine. Creations stay at 40 ms for the margin under the 100 ms target.

An idle process still writes at once, and three batches may follow each other without a pause. A full batch never waits.

## What did not help

`GOMAXPROCS=4` instead of 32 left a single-member benchmark at 1.1 cores. etcd's backend commit is 2 to 3% of the profile, so its
interval was left alone.

## Fewer keys, fewer wake-ups

Runs of one version differed by 20% with the machine's load, in the wrong direction for the first change. So each pair below ran at the same time on the same
8 cores, once: 220 traces a second of 9 packets, 3,600 marking at once, 3 million VMs. The load average was 40 to 60 on 32 cores.

| change | controllers' cores, without and with | gain |
|---|---|---|
| Format 2 and one comparison an update: 9.2 puts and 11.7 range reads a trace on each member, from 13.2 and 16.8 | no pair; counts from separate runs | about 8%, by difference |
| Creations each 50 ms; all batches and heartbeats start on multiples of their interval on the wall clock | 0.997, 0.915 | 8%; 46 log synchronizations a second, from 70 |
| 100 HTTP/2 streams a connection, from 500; cached switch and network buckets; `GOGC` 200 | 0.948, 0.872 | 8% |
| Updates each 150 ms; etcd's database commit each 500 ms | 0.902, 0.860 | 5% |
| All | 1.169, 0.861 | 26% |

Run alone with 24 packets a trace, the controllers used 1.19 cores before and 0.99 after, at different times. Acknowledgement p99 was 76 ms,
excess p99 rose from 0.43 to 0.49 s, and the controllers' memory from 1.5 to 2.4 GiB. In the last pair, applying writes took 29% less time.

In the profiles, net/http's scan of a connection's open streams fell from 5.8% to 1.5%, garbage collection from 5.7% to 2.9%, and
resolving a request from 7.0% to 5.9%. The smaller stream limit made a storm of handshakes worse; see [overload.md](overload.md).

A collector used to decode a trace's plan in each of its watch events and twice in each of its own updates. The plan is now stored as
bytes, with the same encoding, and is decoded once, and again only to check a new grant against the cap.

## What remains

The API's handlers are 26% of the profile, applying writes 23%, system calls 15% and Raft's loops 16%. No function of ours is above 2%.
A trace still takes 6 transactions: its creation, three grants, the verdict and the end of attachment. The grants protect the
cap from a restart of the first hop. Profile-guided optimization was not tried.

## Response times with batches of 50 ms

Medians of 7 calls, in milliseconds, against `hoptrace-lab up` on loopback with one controller, a million VMs in 10,000 networks and 19,000 archived traces. The
machine was a shared 32-core AMD EPYC VM at a load average of 70 to 80. Each call starts a process and opens a TLS connection. The API and the page were timed with `curl`.
The slowest call took 65 ms. Submissions that follow one another wait for the controller's [commit interval](../docs/performance.md), which was 50 ms in this measurement.

| operation | command line | API (JSON) | page |
|---|---|---|---|
| Submit by VM | 55 | 33 | 41 |
| Submit by a public address, by a private one with a tenant or a network, with a filter, or waiting for loss | 48 to 50 | 50 to 51 | 50 to 51 |
| Submit with 8 KiB of pasted conditions | 49 | | 50 |
| Get a trace with evidence: 10 packets | 34 | 19 | 18 |
| The same: 6,011 packets over a full mesh of 8 and 8 branches | 40 | 23 | 27 |
| List 50 traces | 35 | 20 | 20 |
| Search by note: few, all or none of the traces match | 33 to 37 | 18 to 22 | 18 to 21 |
| Search by `vm/nic`; by time | 36; 34 | 19; 17 | 20; 18 |
| Incidents of 7 days | 33 | 19 | 19 |
| Status | 31 | 18 | |
| `batch --no-wait`, 2,000 rows, three runs: by VM; by tenant and address | 470 to 1,480; 1,030 to 1,590 | | |

## Details at 0.4.0

The manual has these in shorter form.

### Response times (cli.md)

With a million VMs and 19,000 archived traces, a `get`, a `list` or `incidents` takes 31 to 40 ms on loopback, including the start of the process and its TLS connection. The API and the page take 17 to 27 ms.
These are medians on a busy 32-core AMD EPYC VM; the journal has each operation. A submission can also wait for the commit interval.
With 40,600 switches and 3 million VMs on 3 otherwise idle cores, `drops` takes 38 ms, and 29 ms through the API or the page.
