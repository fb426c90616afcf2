# Finding a NIC by its address

## Problem

A ticket often has only an address. The stored address table already maps a network, or the public space, and an address to a VM bucket. A private address with
only a tenant needs that tenant's networks, and stored inventories have no such table.

## Options

- A fifth stored table, by tenant and address. One read, but every stored inventory would need a migration, and moving a network to another tenant would
  rewrite the entries of all its NICs. Not built.
- Scan the cached network buckets for the tenant's name on each lookup (`experiments/tenant-scan.patch`). The guess was that 5 MB of substring search would not be
  noticed. It was not for one trace, but it doubled the controller's CPU time for a batch.
- Chosen: a map from tenant to networks, built from the network buckets at the first such lookup after each write. Then one address bucket is read for each
  of the tenant's networks.

## Measurements

`BenchmarkAddressLookup`, 3 million VMs in 102,000 networks, `-cpu 4`, on a shared machine with a load average of 70 to 110 on 32 cores. Each pair ran alternately, three
times; the two pairs ran at different loads.

| change | tenant with 2 networks | tenant with 2,000 networks |
|---|---|---|
| One read for each bucket | 6.2, 4.8, 4.3 ms | 171, 120, 135 ms |
| 63 buckets in one read, and a substring search before a bucket is parsed | 3.1, 4.9, 3.9 ms | 58, 65, 54 ms |
| | | |
| The scan | 2.1, 1.8, 1.9 ms | 36, 38, 29 ms |
| The map | 0.23, 0.24, 0.35 ms | 38, 35, 39 ms |

A public address, or one with its network, takes 0.2 to 0.3 ms throughout.

Any write discards the map, an update of one NIC too, because the inventory's head does not say which tables changed. With the scan, the next lookup took 44 to
180 ms through the API; the map reads the same buckets. A version number for the networks would avoid that, but an older controller would not advance it.
