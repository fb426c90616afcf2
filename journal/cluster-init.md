# Forming a cluster, and resuming one

## Problem

Two losses of acknowledged writes remained, and both had one cause: the disk guard tried to infer an operator's intent from disks.

- The initial members lose their disks while every added one is down. Their disks equal those of a first start, so they formed an empty cluster.
- Four of five are rolled back to volume snapshots of one moment. Their disks equal those after a power loss, so they resumed without the fifth.

Collectors carried the missing knowledge in memory (added voters, the store's position), and each member kept a progress file. That helped only while a collector outlived the fault.

## Choice

The operator states the intent. A cluster forms only while a `cluster init` request is open, and waiting controllers never replace a voter that does not answer.
The request is not remembered, so one that timed out cannot form a cluster later. `member vouch` takes several addresses, so a power loss with a dead controller needs one command.

This deleted the progress file, its polls and both reports of the collectors: 348 lines in three files, and four fields of the protocol.

## The cluster of one

A sole controller still forms its cluster by itself, because that is the evaluation set-up and no other disk can have its data. The second half must stay true, so:

- `member add` is refused while the controller's `--initial-cluster` names only itself, and such a controller does not start as a member of a larger cluster.
- A disk without another voter waits for every controller that `--initial-cluster` names. That covers a snapshot from before the growth.

## Rejected

| option | why not |
|---|---|
| A flag such as `--bootstrap` | It stays in the configuration file, and is then present at the start that must not form a cluster. |
| A marker in the certificate directory | A replaced machine gets a fresh copy of that directory. |
| A vouch that spreads to the peers of the vouched controller | The others may have committed while it was cut off, and have been rolled back since. |
| `cluster init` for a sole controller too | It breaks every evaluation set-up, and protects nothing. |

## Cost

One more command at the first start and before a restore. Five controllers that all stop need the fifth, or a vouch. A cluster that has shrunk to one must drop the others from `--initial-cluster`.

## Details at 0.4.0

The manual has these in shorter form.

### Changing the cluster (operations.md)

| Task | Steps |
|---|---|
| Remove a controller | `hoptrace member remove NAME`, then stop its service. If it is down, disable the service before its host starts again. If only one remains, drop the others from its `initial-cluster`. A removal that would break the quorum is refused, and so is that of a running controller while another is fetching the archive. |
| Replace a disk or machine, at the same name and address | Start it with an empty data directory. Replace the next once its `/readyz` answers `ok`, which it does when it has fetched and indexed the archive. |
| Upgrade or restart | One controller at a time, each until its `/readyz` answers `ok`, and only while all the others run: `systemctl restart hoptrace-controller && curl -f --retry 60 --retry-delay 1 --retry-all-errors 127.0.0.1:7480/readyz` |
| Upgrade from an earlier release | Follow the changelog: controllers first. Once all are upgraded, the way back is a backup |

A running collector learns of added controllers within seconds. Each advertises the port of `--store-address` on its own host, or
`--store-advertise-address`. To start, a collector needs one live entry in `store-endpoints`, so keep that list current, and
`HOPTRACE_SERVER` on clients. On SIGTERM a controller gives requests one second and hands over the store's leadership.
