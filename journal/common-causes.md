# Incidents by common cause

## Problem

An incident was one hop, link or rule. An uplink into a router that lost 5% gave 141 rows for 200 traces, the first with 3 traces. A dead zone would give one row for each
of its 33,000 switches. Restarts and losses that only counters locate were in no row.

## Design

Grouping happens when the list is read, from the index's existing keys and the current labels. The alternative, group keys in the index, would freeze the labels of the day, need a
rebuild of every index, and still not say which of a link's ends is the cause.

| step | how |
|---|---|
| Findings | The best 131,072 keys of the period with one site each, and the switches that running traces wait for |
| Switch, link, rule | Equal values. A rule includes its text, because a handle of nftables is local to a host. |
| Receiver, sender | Greedy, the end with the most lossy links first, from three links on |
| Rack | The hypergeometric tail of its affected switches within its zone, times the zone's racks, is under 0.01 |
| Zone | The same within the fleet, where a rack that passed counts as one fault |
| Counts | A second pass over the losses. A trace is in one run, so duplicates are removed per run, and memory is bounded by a run. |

The same 200 traces now give one row with all 200. Grouping 33,000 unreachable switches among 99,000 takes 0.15 s (`BenchmarkGroupDeadZone`).

## Rejected, on paper

- **A zone for any three findings in it.** Every zone has a third of all unrelated losses.
- **A share of the zone's switches.** Only switches that traces need are probed, so a dead zone begins as 6 switches of 33,000.
- **Switches as the unit of the zone's test.** One dead rack of 40 would implicate its zone.
- **Racks against the fleet.** Every rack of a dead zone would stand out by itself.
- **Significance alone.** With thousands of findings an uneven load is significant. The share must also exceed that elsewhere: 1.5 times for outages, so that two dead zones of three pass, and 4 times
  for losses. A zone that is down is left out of that comparison, because no trace finds a loss there.
- **A new version of the index** for restarts and counts. Every controller would rebuild it during an upgrade, and serve no list meanwhile. Earlier runs simply lack those findings.

## Limits

The denominator is the inventory, not the switches that were traced: independent faults of routers that share a rack look like a fault of the rack. Findings are not split by time within the period.
A group's key holds the start of the period, and a list of its traces repeats the grouping.

## Details at 0.4.0

The manual has these in shorter form.

### Incidents (api.md)

| verdicts that name | form one incident for each |
|---|---|
| A hop | Switch, drop reason and rule |
| A link | Pair of switches |
| A link into a NIC that discarded packets (`receiver_nic_dropped`) | Receiving switch. `previous_switch_id` is empty if several sent. |
| An unreachable switch, as a direction's cause or in an unproven group | Switch. It has `unproven` instead of `site`, and blames nobody. |

With `group_by_cause`, which the command line and the page set, each switch of `hop_restarted`, `hop_stalled` or `nic_not_found` and each place of `unsampled_loss` is an incident too. Incidents and unreachable switches that share
something then form a **group**, with an inferred `common_cause` and the first 10 `members` and `unreachable_switches`. No verdict depends on it.

A token that is limited to tenants gets no rule, rack or zone. Groups are formed over the whole period, from the 131,072 incidents with the most traces (`is_grouping_partial`).

A trace counts once in each of its incidents. Those with the most traces come first, and among equals the latest. `period` may be of any length, and covers the traces that have not expired.
