# Traces that wait for a dead zone

## Problem

In the flood of `zone-loss`, 58% of the traces need a dead switch and wait until its 60th second. They counted as running. A congested collector lowers its limit to a share
of the running traces, and those did not end, so it started none at all. At `--scale 0.12` on 5 cores, verdicts fell from 65 a second to 11 within 45 s. Then 7,000 traces ended at once, and their commits took so long that
the tracers recorded outages. At full size they would also fill the controllers: 1,740 a second for 60 s are more than the 90,000 slots of batch traces (calculated), so small tenants would be refused.

## Design

A trace is **dormant** while it marks nothing and every report that it lacks is of a switch that no collector reaches. It counts against no limit of starts.
A collector keeps 1,024 dormant batch traces. Beyond that the oldest is **shed**: it takes a switch for down after 15 s of that switch's or its zone's outage, and ends as it would have after 60 s.

| option | why not |
|---|---|
| Every batch trace gives a zone up after 30 s | It loses the answers of a 45 s partition even when nothing is scarce, and still ends a herd at once |
| Refuse submissions into a dead zone | Only the first hop is known then, a third of the cases, and small tenants may not be refused |
| Shed the newest | It has observed the outage for the shortest time |

The price: in a flood, a partition of 15 to 60 s turns the excess of batch traces into true `hop_unreachable` verdicts, which would otherwise have been refusals.
