# Stand-ins for the compact mark and for offloads

## Problem

The lab's switch could send only the 16-byte mark and always called the agent's hooks at once. So no simulated trace crossed
plain VXLAN, and the Linux agent's way of marking (offers, deferred hooks, replies found by the collector) ran only in slow tests
on real kernels. The protocol of the compact mark was only argued.

## Decisions

| question | chosen | rejected |
|---|---|---|
| Where the outer TTL travels | In the datagram's trailer, and only if it is not 64 | The sockets' real TTL: loopback does not decrement it, and each datagram would need a control message |
| Whether a deferred event has a record | The ledger finds out afterwards, from the batches that left the switch. It joins a visit number to its packet by fingerprint and time | Deferring the ledger's event with the hook: a killed process would lose the truth together with the records |
| Segmentation buffers | A burst of equal TCP segments is one buffer. Its segments pass the switch one by one, and share an entry of the fingerprint ring, which the marked one splits | A buffer as one job: faults on a link act on segments anyway, and the agent sees a buffer only in the ring. A queue that the split overflows is therefore not modelled |
| Retransmissions | A fault makes the port send the same frame again | A pattern of the traffic: it would serve TCP only |
| An offloading agent that stops | Half of the stops first report the marks that were taken, and the others lose them | Always one of the two |

The price of the second decision: the checker cannot know of a deferred record that never left its switch, so it does not require that it is attached.

Equal packets of one trace are interchangeable for the checker, one for one. Schedules never give one flow both false marks and
retransmissions, because the product assumes that no falsely marked packet equals a marked one. A scripted test has that pair, and requires only that no healthy site is named and no loss denied.

`use_protocol_1` is no longer drawn. It stays for the saved schedules, and because the collector still has the paths that they test.

## Bugs found

| bug | effect | rate | schedule in `testdata` |
|---|---|---|---|
| A claim replayed an arrive, and its leave fell into a gap. An earlier watermark dated the gap after the packet | A healthy hop was named | 3 of 20,000 | `replayed-leave-falls-into-gap` |
| A deferred hook logged a packet that had arrived before the hop's rule was live | A hop was named that was not armed | 1 of 3,000 with offloads | `deferred-arrival-precedes-rule` |
| A probe that plain VXLAN cannot carry was counted as sent | Another trace of the flow reported `unsampled_loss` | 4 of 3,000 | `withheld-probes-are-not-sent` |
| The drain that checks whether the datapath runs waited for packets with the compact mark | An untrue `hop_stalled` | 3 of 1,500 | None; it was the stand-in's |
| A visit was joined only with the clocks of both epochs, and within 55 s | Late records were lost after a restart, a long stall or an outage of the collectors | 20 of 1,500 | None; the random schedules of the tests have them |
| An epoch that had ended before a collector saw it was taken not to read the compact mark | An untrue `mark_lost` | 283 of 139,401 | `ended-epoch-may-read-compact-marks` |
| The two ends of a link counted an unclaimed packet differently | A false `missing_count` for a wildcard | 1 of 20,000 | None |

The first long run, `--compact-links --situation any --seed 3000000`, had 139,401 schedules and 874,845 traces in 29 minutes on 4 cores. No verdict named a healthy
hop or link, and none said `no_loss` of a flow that lost packets; a timer tracer would have given 144,311 wrong verdicts. 344 schedules failed, most by the untrue `mark_lost` above.
The other findings were 27 of unattached records, 29 of other untrue reasons or counts, 9 of equal packets that were taken for one another, and 2 of a `no_loss` that omitted a delivered
reply. Each kind that is still open has a schedule in `testdata/saved`.

Wrong guesses of the lab itself: it took a fingerprint rule, which has no tag, for the standing log rule, and so believed that
hops were armed. It paired equal packets by their order, which fails when the first precedes the arming. It converted the times of recovered
records with the clock of the next agent, which failed 197 of 6,000 schedules.
