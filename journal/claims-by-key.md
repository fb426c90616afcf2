# How compact arrivals reach their trace

## Problem

A [claim](compact-mark.md) matched addresses, and the agent copied each visit into every trace that matched. Independent, model-run tests of 0.4.0 showed what follows from that:

- 600 traces of 10 flows took 8 GiB and 65 million records. A limit of 64 claims hid the cost, and silently refused the 65th trace of a link's prefixes or of a pair of addresses.
- A last hop followed the replies to every matching delivery, before any join. Two traces behind one NAT marked each other's replies, and named each other's sites.
- First marks stayed among a peer's 8,192 unclaimed visits for 5 minutes, and new ones were refused.

## Options

| option | result |
|---|---|
| Ask by key for every packet, and delete claims | Not built. Every trace would stream its records, and each hop's statuses would lag by a round of records for each earlier hop. The option was rejected for that before |
| Claim only the exact tuples of the trace's leaves | Not built. It separates VMs behind a NAT, but not the traces of one flow, and a short connection ends before its claim |
| Choose a trace's packets by their fingerprints, so that the receiver can tell the traces apart | Not built. A NAT changes the fingerprint, and the sample would be biased |
| **Copy while few traces share a selector, and otherwise ask by key** | Chosen. A trace that is alone sends no further message |

## Design

- Claims are indexed by their selectors, with one lookup for each shape of selector. A visit is copied to at most 4 claims of one selector.
- A fifth claim makes all of them **require keys**. So do 4 times the cap in copied visits, and 256 more, which bounds what a wildcard among many exact traces, or false marks on distinct packets, can add to a log.
- The collector then names the addresses and the fingerprint of each of its leaves. Those are the trace's own, because a leave enters the log only through a join. Silence counts only under a confirmed key.
  A watermark repeats the requirement, so a lost status cannot turn uncopied visits into a loss. A collector of 0.4.0 gets a gap instead.
- A claim that other clients can match is **shared**: behind a source NAT with a wildcard port, or with a source prefix. Its deliveries are listed and followed only once their keys are named.
- A short connection's reply precedes its key. Once a flow has 5 tuples, and two of its connections have ended before their keys, a shared delivery is therefore followed at once if no other trace's claim matches it.
  The first version needed only the tuples, and an independent, model-run test saw about 3 foreign replies marked in 3 of 55 runs.
  The collector leaves out a reply whose client no request of the trace had.
  Between another trace's first mark and its claim, a few of its replies can still be marked. Without this exception, short connections behind a NAT would have no sample of replies at all.
- A replayed visit leaves the unclaimed ones, and the oldest gives way once it is 10 s old. Until then a peer's further visits count as unmarked, because a device may give every packet the mark.

## Result

| | 0.4.0 | now |
|---|---|---|
| 600 traces of 10 flows over VXLAN, on 4 cores: the collector's memory | 8 GiB | 593 MiB |
| Records | 65 million | 1.45 million, 8 for each mark |
| Outcomes | 592 `records_incomplete` | 600 `no_loss` in 47 s |
| 1,500 schedules with `--compact-links --seed 500001`: conclusive | 72.1% | 71.8%, with other changes |

The first column of the 600 traces is the test's own measurement, on other cores. With the limit of copies set to 0, so that every trace requires keys, the same schedules were 69.2% conclusive, and none failed.
Keys need each earlier hop's records, so a hop that loses them hides more. Of 6,000 further such schedules one failed: the first rule against [false late records](bugs/k29-unmarked-packets-attached-as-late-records.md) also left out the copies of a duplicated packet.

## The limits that remain

| limit | when it is reached |
|---|---|
| 32,768 claimed and 32,768 unclaimed visits, and 65,536 that await keys | The oldest is removed. A later claim or key says since when it is complete, and a loss before that is `records_incomplete` |
| 32,768 keys or 49,152 visits of one trace at a hop | The key is never complete; the visit is a gap |
| 256 claims of one trace at a hop | From the 97th on, the collector claims a whole network and protocol from each sender |
| 64 samplers that wait for the first reply between two addresses | A further one reports that it has missed replies |
