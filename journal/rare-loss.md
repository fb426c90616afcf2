# Rare loss

**Problem.** A loss of 0.04% meets none of 300 marks in 89% of traces. The flow counts located it, and the verdict was `unsampled_loss`: a deficit between two anchors can also be packets that are late, or that a standby took.

## A link

| option | result |
|---|---|
| Name the link from its counts | Rejected. `TestRareLossIsNamedOnlyWithProof` has two healthy links whose counts miss packets for good: a delay of 4.5 s, and a standby that takes single packets. |
| A sketch of the difference (IBLT) | Not built. The receiver's interval is 6 s longer than the sender's, so the two sets differ by far more than the losses. |
| One query for each packet | Not built. The collector does not know the fingerprints, and a request holds 2,048 queries. |
| **The sender lists up to 32,768 fingerprints, and each possible receiver counts its matches** | Chosen. It takes 128 KiB each way, and only a trace that would end as `unsampled_loss` asks. |

The interval is the one across which the deficit rose most, so the proven number is often a small part of the counted one. The verdict gives both.

- **Rings had no ports,** so another connection's loss could have been charged to the flow. An entry now has a 16-bit key that differs for connections which differ in one port.
  It takes 4 more bytes in the Go agent (24 in all). In the kernel it shares the stamp, whose low bits only repeated the entry's index.
- **A false compact mark on a claimed flow was in no ring,** while its sender listed it. The first version subtracted the trace's unjoined visits, which missed the claims of other traces.
  Claimed arrivals now stay in the ring with a flag, and only a match counts them.
- **A wrong guess:** that a ring which is too short says from when it is complete. One that has overwritten the whole interval does not, so the collector bisects the rest of the run.
- **The same answer can refute the counts.** If every listed packet arrived and none has an equal, the deficit becomes "lost or late". Both healthy links above had given an untrue `unsampled_loss`, and still do if their fault falls into the first second.

## A hop

Each flow counter counts the discards of its tuple for up to 4 causes, without a lock. A second table for that would have cost healthy traces an entry.
The Linux programs already matched each drop of a qdisc to its flow counter, so they count `queue_full`. Other reasons would need the parser at each `kfree_skb` of the host, which was not built.

## In the verdict

Such a site is in `loss_sites`, with `unmarked_packet_count` and a `packet_count` of 0. The sites still sum to `lost_count`, and incidents and filters work unchanged.
JSON omits the 0, so the checks of `audit/` that indexed it had to change. A list of its own would have left `dropped` without a site.

## Results

Two Linux 7.3 hosts on plain VXLAN with default offloads, and one forward trace of 300 marks at 10 a second for each row. Each verdict took 36 s, with or without a loss.

| traffic | fault | dropped by the fault | counted | proven | verdict |
|---|---|---|---|---|---|
| Bulk TCP, 3 connections, 120 Mbit/s | None | 0 | 0 of 381,321 | | `no_loss` |
| The same | The link loses 0.01% | 40 | 38 of 376,131 | 6 | The link |
| UDP, 5,000 packets a second | None | 0 | 0 of 174,988 | | `no_loss` |
| The same | The link loses 0.01% | 12 | 12 of 179,367 | 4 | The link |
| The same | A shaper at the NIC drops 0.04% | 72 | 70 of 178,535 | 70 | The host, `queue_full` |

In the simulation, `unmarked_loss` gives a busy flow a rare loss, and delays, duplicates or false marks that resemble one.

| schedules | hops named | links named | still `unsampled_loss` | wrong sites of unmarked packets |
|---|---|---|---|---|
| 8,000 | 275 | 139 | 539 | 0 |
| 4,000 with `--compact-links` | 107 | 52 | 181 | 0 |

The directions that stay unproven were not classified. Three in ten of the injected losses are at a hop that logs no reason, and every schedule has other faults too.
These runs, 20,000 schedules of `--situation any` (half with compact links) and 5,000 of `rare_loss` had 15 failures, each of which also fails without this proof.
The first version of the situation named only 9 sites in 1,000 schedules, because its samples were large enough to meet the loss.

**A default trace missed the 0.01% in both flows,** and gave `no_loss`. It sampled 6 s, in which the counts showed 1 packet, and a proof is sought only from 3 on.
A listing for any deficit would find such a loss, and cost up to 5 s for each healthy trace whose packets are reordered.
