# The inventory's layout

## Problem

3 million VMs must be imported in 30 s while traces are acknowledged within 100 ms, atomically. One VM must be updatable, and
a NIC must be found by VM and by network and address.

## Options

- One key for each NIC and address is 7 million keys. At the 47,000 to 60,000 keys a second measured for batched etcd writes
  that is two minutes. Not built.
- One blob that each controller holds in memory needs a log of updates beside it and a reload at each start. Not built.
- Hash tables of compressed buckets: 16,384 for VMs, 4,096 for networks, 256 for switches, and 4,096 that map a 4-byte
  fingerprint of an address to a VM bucket. Chosen: 24,832 keys and 99 MiB.

An import writes a new generation in requests of 256 KiB, three at a time, so that other writes pass between them. One write then
switches the head key. Readers stay at one revision, so the old generation can be removed at once. An update rewrites the few
buckets it touches, conditional on the head key.

## Measurements

`BenchmarkFleet`, with 170 traces a second, on a shared machine with a load average of 13 to 60 on 32 cores:

| version | CSV | JSON Lines |
|---|---|---|
| JSON decoded into a map for each line | 18.1 s | 46.7 s |
| JSON validated by `encoding/json`, then sliced | 17.4, 17.9, 16.7 s | 23.4, 24.1, 24.8 s |

The first guess was that etcd would be the limit and the file format would not matter. JSON Lines missed the target by half
again, from allocations in the reader alone.

The stages then still ran one after the other. On the controller, decoding took 2.7 s, checking 5.3 s, filling the buckets 5.4 s and
compressing them 5.3 s; the client spent 7 to 9 s on parsing and 9 s on the rest. Now the client parses one batch ahead, the controller
fills buckets while it checks the next batch, and three writers compress and commit. On 8 shared cores, one run each:

| version | CSV | JSON Lines | acknowledgement p99 meanwhile |
|---|---|---|---|
| One stage at a time | 19.7 s | 25.4 s | 69 and 56 ms |
| Pipelined | 11.3 s | 12.2 s | 59 and 58 ms |

The three changes were measured together. With fewer than four cores for the client and the controller, the gain is smaller.

Duplicate NICs were found by a 64-bit hash with a random seed instead of by name, to save memory on both sides. That could
[refuse a valid import](bugs/import-false-duplicate.md), so names are compared again.

## Details at 0.4.0

The manual has these in shorter form.

### Entries (inventory.md)

Names are case-sensitive, printable UTF-8 of up to 255 bytes. A list holds up to 64 addresses or 1,024 switches. An
inventory holds up to 20 million entries and 2 GiB, with about 3 million switches and networks (256 MiB, at 64 bytes for each plus its ID).
A line or row of a file has at most 1 MiB.
