# Shared switch health

## Problem

Each trace through a dead router waited out its own deadline of 300 s, and neither `incidents` nor `list` named the router meanwhile.

## Where the state lives

In etcd, with the heartbeats, was rejected by calculation: 500 rebooting hosts reported by three collectors are 60 KB, or 0.7 MB/s of history. Every collector has a session with every
controller, so each controller merges the reports itself, and one that restarts has them again within a second.

## When a switch is down

"Every attempt has failed for 60 s while the same collectors reached other switches" has three gaps, each closed:

| gap | answer |
|---|---|
| Traces come and go, so there may be no attempts for a while, and nobody would notice the switch's return | A collector dials a failed switch every 3 s, until two minutes after its last trace |
| With one trace whose first hop is dead, the collector reaches nothing else, and the switch would never be down | It dials the switch that answered last, and then the inventory in order, until one answers |
| A collector that was cut off for minutes reaches one switch, and all its other failures would count at once | Only the time since its contact resumed is verified |

Counting an open, quiet connection of another collector as "reached" was rejected: after a power loss such a connection stays open. Only an answer or a handshake counts.

An outage outlives its last report by 15 s, so that it continues when the next owner of a dead collector's traces fails too.

## Broken connections

A connection was broken after one request had been unanswered for 5 s. A single lost message whose trace then ended was enough, and every other trace on that connection paused.
It now takes three unanswered requests in a row. With 5% loss each way, that is 1 in 1,000 series instead of 1 in 10 requests, and an answer to any trace ends the series.

## Details at 0.4.0

The manual has these in shorter form.

### Switch health (architecture.md)

A collector reports the switches that it cannot reach to every controller, once a second, with the running traces that have them on their path. It keeps probing such a
switch for two minutes after its last trace. Controllers merge the reports in memory, show them as provisional, and send the result to all collectors, so a new trace knows at once.
Every collector then probes the switch too, with a request that the agent must answer. Beyond 256 switches, one with few traces goes only to its reporters and one more collector, in turns of 15 s.
All collectors together dial failed switches at most 1,000 times a second, for interactive traces first. A switch that has answered any of them within 4 s is not listed, and they have 3 s from the first report to say so.

A switch is **down** once every attempt of every collector has failed for `--switch-down-after`, while those collectors reached some other switch at least every 10 s. If its traces
reach none, a collector dials others from the inventory to find out. A **zone** is down likewise, once 8 of its switches have failed and none answers, also of a random sample. Each of its switches is then down at its first failure. Health decides when a trace stops waiting, never whom it blames.

A connection to an agent has failed when it is closed, or when three requests in a row are unanswered, the first for 5 s and the last for 2 s. A lost message
or a stall of a second is no failure. If the switch's host still acknowledges the requests, the connection stays open for a minute, and a handshake goes on for 30 s. Otherwise the collector
dials again, and the 5 s double, up to 20 s. A switch on the path of a running trace sends a heartbeat after 4.5 s of silence and is probed only without it, so one that freezes is listed within 15 s.
